package secure

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
)

// Names are in lower case because they name files, and some file systems ignore case.
var userName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// PasswordFile names the file of a keys directory that holds a user's password.
func PasswordFile(user string) string { return user + "-password" }

// password derives a user's password from the generation's secret. So rotation
// changes every password, and keys from before there were users have them too.
func (g *generation) password(u *access.User) string {
	if u == access.Default {
		return g.ClientPassword
	}
	mac := hmac.New(sha256.New, g.Key)
	fmt.Fprintf(mac, "password %s %s", u.Name, u.ID)
	return base32.StdEncoding.EncodeToString(mac.Sum(nil)[:20])
}

func (k *keys) accounts() access.Users {
	users := access.Users{}
	for _, u := range append([]*access.User{access.Default, access.Metrics}, k.Users...) {
		account := access.Account{User: u}
		for _, g := range k.Generations {
			account.Passwords = account.Passwords.With(g.password(u))
		}
		users[u.Name] = account
	}
	return users
}

func checkUser(u *access.User) error {
	switch {
	case !userName.MatchString(u.Name):
		return fmt.Errorf("the user's name %q is not 1 to 64 of a-z, 0-9, '.', '_' and '-', with a letter or digit first", u.Name)
	case slices.Contains([]string{access.Default.Name, access.Metrics.Name, "client", "admin"}, u.Name):
		return fmt.Errorf("the name %q is taken by a built-in credential", u.Name)
	}
	for _, prefix := range slices.Concat(u.Read, u.Write) {
		switch {
		case !utf8.ValidString(prefix):
			return fmt.Errorf("the prefix %q is not UTF-8", prefix)
		case strings.HasPrefix(prefix, access.GroupKeyPrefix):
			return fmt.Errorf("a group goes by its name, so leave %q out of the prefix %q", access.GroupKeyPrefix, prefix)
		}
	}
	return nil
}

func (k *keys) findUser(name string) int {
	return slices.IndexFunc(k.Users, func(u *access.User) bool { return u.Name == name })
}

// Users returns the named users of the keys in dir.
func Users(dir string) ([]*access.User, error) {
	k, err := readKeys(dir)
	return k.Users, err
}

// SetUser adds a user to the keys in dir. One that is there keeps its password,
// and has its grants replaced.
func SetUser(dir, name string, read, write access.Prefixes) error {
	u := &access.User{Name: name, ID: rand.Text(), Read: read, Write: write}
	if err := checkUser(u); err != nil {
		return err
	}
	return update(dir, func(k *keys) error {
		if i := k.findUser(name); i >= 0 {
			u.ID, k.Users[i] = k.Users[i].ID, u
		} else {
			k.Users = append(k.Users, u)
		}
		return nil
	})
}

// RemoveUser removes a user and its password from the keys in dir.
func RemoveUser(dir, name string) error {
	return update(dir, func(k *keys) error {
		i := k.findUser(name)
		if i < 0 {
			return fmt.Errorf("%s has no user named %q", dir, name)
		}
		k.Users = slices.Delete(k.Users, i, i+1)
		if err := os.Remove(filepath.Join(dir, PasswordFile(name))); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
