package access

import (
	"crypto/sha256"
	"crypto/subtle"
)

// Passwords are the hashes of the passwords that are good for one purpose.
type Passwords [][sha256.Size]byte

// With returns the passwords and one more.
func (p Passwords) With(password string) Passwords { return append(p, sha256.Sum256([]byte(password))) }

// Has takes the same time whichever matches, or if none does.
func (p Passwords) Has(password []byte) bool {
	hash, matches := sha256.Sum256(password), 0
	for _, h := range p {
		matches |= subtle.ConstantTimeCompare(h[:], hash[:])
	}
	return matches == 1
}

// Account is a user and its passwords.
type Account struct {
	User      *User
	Passwords Passwords
}

// Users holds a cluster's accounts by name.
type Users map[string]Account

// LogIn returns the named user, or nil if the password is not one of its own.
func (u Users) LogIn(name string, password []byte) *User {
	if account := u[name]; account.Passwords.Has(password) {
		return account.User
	}
	return nil
}

// Renew returns the present grants of a user that logged in earlier, or nil if
// it has been removed.
func (u Users) Renew(earlier *User) *User {
	if now := u[earlier.Name].User; now != nil && now.ID == earlier.ID {
		return now
	}
	return nil
}
