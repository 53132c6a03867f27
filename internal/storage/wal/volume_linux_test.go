package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A volume that is torn away and mounted again has lost its unsynced batches, and
// its witness has gone back with them, though the machine has not restarted.
func TestAVolumeThatWasMountedAgainIsNotWhole(t *testing.T) {
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	mount := func() error { return exec.CommandContext(t.Context(), "mount", "-o", "loop", image, dir).Run() }
	if exec.CommandContext(t.Context(), "mkfs.ext4", "-q", image, "16M").Run() != nil || mount() != nil {
		t.Skip("this needs root, mkfs.ext4 and a loop device")
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	r := newRig(t)
	r.journal = filepath.Join(dir, "journal")
	r.expect(Recovery{Empty: true}, 0)
	r.add(2)
	r.expect(whole, 2)

	volume, err := os.Open(dir)
	r.must(err)
	r.must(unix.Syncfs(int(volume.Fd())))
	r.add(2)
	r.kill()
	const ext4Shutdown, flushNothing = 0x8004587d, 2
	r.must(unix.IoctlSetPointerInt(int(volume.Fd()), ext4Shutdown, flushNothing))
	r.must(volume.Close())
	r.must(syscall.Unmount(dir, 0))
	r.must(mount())
	r.expect(Recovery{Problem: "was not closed"}, 2)
	r.kill()
}
