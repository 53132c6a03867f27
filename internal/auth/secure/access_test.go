package secure

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestANodesFileAloneGivesCredentials(t *testing.T) {
	ring, secret := newRing(t), t.TempDir()
	testutil.Must(0, os.WriteFile(filepath.Join(secret, NodeFile), testutil.Must(readNodeFile(ring.dir)), 0o600))
	client, password, err := Credentials(secret, AdminPasswordFile)
	testutil.Must(0, err)
	testutil.Must(shake(client, ring.ClientTLS()))
	if !ring.IsAdmin([]byte(password)) {
		t.Error("the password is not the administrator's")
	}
	if _, _, err := Credentials(secret, PasswordFile("nobody")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a user that does not exist gave %v", err)
	}
}

func TestKeysMayBeSavedWithAByteOrderMark(t *testing.T) {
	dir := newRing(t).dir
	testutil.Must(0, os.WriteFile(filepath.Join(dir, NodeFile), append([]byte("\uFEFF"), testutil.Must(readNodeFile(dir))...), 0o600))
	if _, err := readKeys(dir); err != nil {
		t.Error(err)
	}
}
