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
func (p Passwords) Has(password []byte) bool { return p.hasHash(sha256.Sum256(password)) }

func (p Passwords) hasHash(hash [sha256.Size]byte) bool {
	matches := 0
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
	return u.Renew(NewLogin(name, password))
}

// Login is how a connection came in.
type Login struct {
	name     string
	password [sha256.Size]byte
}

// NewLogin keeps only the password's hash.
func NewLogin(name string, password []byte) *Login { return &Login{name, sha256.Sum256(password)} }

// Renew returns the present grants of an earlier login, or nil if its password is good no
// more. That is also so if its user was removed, even if the name has been set again.
func (u Users) Renew(earlier *Login) *User {
	if account := u[earlier.name]; account.Passwords.hasHash(earlier.password) {
		return account.User
	}
	return nil
}
