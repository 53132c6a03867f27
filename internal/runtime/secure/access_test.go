package secure

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestANodesFileAloneGivesCredentials(t *testing.T) {
	ring, secret := newRing(t), t.TempDir()
	must(0, os.WriteFile(filepath.Join(secret, NodeFile), must(readNodeFile(ring.dir)), 0o600))
	client, password, err := Credentials(secret, AdminPasswordFile)
	must(0, err)
	must(shake(client, ring.ClientTLS()))
	if !ring.IsAdmin([]byte(password)) {
		t.Error("the password is not the administrator's")
	}
	if _, _, err := Credentials(secret, PasswordFile("nobody")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a user that does not exist gave %v", err)
	}
}
