// Package secure makes a cluster's keys and passwords, and serves them to TLS
// and to password checks.
//
// A keys directory holds three generations: the previous, the current and the
// next. A node presents the current one and accepts all three, so nodes and
// clients that are one rotation apart still talk, and a new directory can be
// copied out in any order.
package secure

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
	"github.com/waypoint-cache/waypoint/internal/storage/textfile"
)

// The files of a keys directory. Nodes need only NodeFile, which the others
// are made from; applications need CAFile, and ClientPasswordFile or a user's PasswordFile.
const (
	NodeFile           = "node-keys.json"
	CAFile             = "ca.pem"
	ClientPasswordFile = "client-password"
	AdminPasswordFile  = "admin-password"
)

const (
	keysFormat = 1
	// minPasswordBytes keeps an edited file from weakening a node.
	minPasswordBytes = 16
)

// The indexes of the generations.
const (
	previous = iota
	current
	next
)

type keys struct {
	Format      int            `json:"format"`
	Generations [3]generation  `json:"generations"`
	Users       []*access.User `json:"users,omitempty"`
}

// generation is a certificate authority, as DER, and two passwords.
type generation struct {
	Certificate    []byte `json:"certificate"`
	Key            []byte `json:"key"`
	ClientPassword string `json:"client_password"`
	AdminPassword  string `json:"admin_password"`
}

// Create makes new keys in dir. It refuses to replace any.
func Create(dir string) (err error) {
	if _, err := os.Stat(filepath.Join(dir, NodeFile)); err == nil {
		return fmt.Errorf("%s already holds keys; use --rotate to move on to new ones", dir)
	}
	k := keys{Format: keysFormat}
	for i := range k.Generations {
		if k.Generations[i], err = newGeneration(); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return k.write(dir)
}

// Rotate makes the next generation current, and drops the oldest.
func Rotate(dir string) error {
	return update(dir, func(k *keys) error {
		fresh, err := newGeneration()
		k.Generations = [3]generation{k.Generations[current], k.Generations[next], fresh}
		return err
	})
}

// Refresh writes the other files of dir again from NodeFile. No secret changes.
func Refresh(dir string) error { return update(dir, func(*keys) error { return nil }) }

// update locks the directory, so that two changes at once do not lose one.
func update(dir string, change func(*keys) error) error {
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	k, err := readKeys(dir)
	if err != nil {
		return err
	}
	if err := change(&k); err != nil {
		return err
	}
	return k.write(dir)
}

func newGeneration() (g generation, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return g, err
	}
	ca := authorityTemplate()
	if g.Certificate, err = x509.CreateCertificate(rand.Reader, ca, ca, key.Public(), key); err != nil {
		return g, err
	}
	g.ClientPassword, g.AdminPassword = rand.Text(), rand.Text()
	g.Key, err = x509.MarshalECPrivateKey(key)
	return g, err
}

// write leaves NodeFile for last, so that an interrupted run can be repeated.
func (k *keys) write(dir string) error {
	text, err := json.MarshalIndent(k, "", "  ")
	if err != nil {
		return err
	}
	for name, content := range k.derivedFiles() {
		mode := fs.FileMode(0o600)
		if name == CAFile {
			mode = 0o644
		}
		err = errors.Join(err, durable.WriteFile(filepath.Join(dir, name), content, mode))
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, NodeFile), append(text, '\n'), 0o600)
}

// derivedFiles returns the files beside NodeFile, by name.
func (k *keys) derivedFiles() map[string][]byte {
	g := &k.Generations[current]
	files := map[string][]byte{ClientPasswordFile: []byte(g.ClientPassword + "\n"), AdminPasswordFile: []byte(g.AdminPassword + "\n")}
	// Some tools take only the first.
	for _, i := range []int{current, next, previous} {
		files[CAFile] = append(files[CAFile], pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: k.Generations[i].Certificate})...)
	}
	for _, u := range append([]*access.User{access.Metrics}, k.Users...) {
		files[PasswordFile(u.Name)] = []byte(g.password(u) + "\n")
	}
	return files
}

// readDerived reads one of those files. A node's directory may have only NodeFile to make it from.
func readDerived(dir, name string) ([]byte, error) {
	text, err := textfile.Read(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		if k, keysErr := readKeys(dir); keysErr == nil && k.derivedFiles()[name] != nil {
			return k.derivedFiles()[name], nil
		}
	}
	return text, err
}

func readNodeFile(dir string) ([]byte, error) {
	text, err := textfile.Read(filepath.Join(dir, NodeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s has no %s; make the cluster's keys once with "waypoint keys DIR", and copy them to every node`, dir, NodeFile)
	}
	return text, err
}

func readKeys(dir string) (keys, error) {
	text, err := readNodeFile(dir)
	if err != nil {
		return keys{}, err
	}
	return parseKeys(text)
}

// parseKeys quotes no secret in its errors.
func parseKeys(text []byte) (k keys, err error) {
	if json.Unmarshal(text, &k) != nil || k.Format < keysFormat {
		return k, fmt.Errorf("%s is damaged or cut short", NodeFile)
	}
	if k.Format > keysFormat {
		return k, fmt.Errorf("%s was made by a later release of Waypoint", NodeFile)
	}
	for _, g := range k.Generations {
		if min(len(g.ClientPassword), len(g.AdminPassword)) < minPasswordBytes {
			return k, fmt.Errorf("%s has a password of under %d bytes", NodeFile, minPasswordBytes)
		}
	}
	for _, u := range k.Users {
		if u == nil {
			return k, fmt.Errorf("%s is damaged", NodeFile)
		}
		if err := checkUser(u); err != nil {
			return k, fmt.Errorf("%s: %w", NodeFile, err)
		}
	}
	return k, nil
}
