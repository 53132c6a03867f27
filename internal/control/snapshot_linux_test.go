package control

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// A snapshot has the directory's inode, and a lock of its own.
func TestASnapshotOfAVolumeProvesOnlyTheEndOfAProcessThatStopped(t *testing.T) {
	run := func(name string, args ...string) error { return exec.CommandContext(t.Context(), name, args...).Run() }
	image := filepath.Join(t.TempDir(), "image")
	if run("mkfs.ext4", "-q", image, "16M") != nil {
		t.Skip("this needs mkfs.ext4")
	}
	mount := func(image string) string {
		dir := t.TempDir()
		if run("mount", "-o", "loop", image, dir) != nil {
			t.Skip("this needs root and a loop device")
		}
		t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
		return filepath.Join(dir, "control")
	}
	start := func(dir, process, want string) *cache {
		t.Helper()
		c := &cache{dir: dir}
		t.Cleanup(c.release)
		if got, err := c.succeed(process); err != nil || got != want {
			t.Fatalf("%s succeeded %q (%v), want %q", process, got, err, want)
		}
		return c
	}
	original := mount(image)
	snapshot := func(name string) string {
		testutil.NoError(t, run("sync", "-f", original))
		testutil.NoError(t, run("cp", image, image+name))
		return mount(image + name)
	}

	killed := start(original, "killed", "")
	start(snapshot("running"), "clone", "")
	testutil.NoError(t, killed.lock.Swap(nil).dir.Close())
	start(original, "stopped", "killed").release()
	start(snapshot("stopped"), "moved", "stopped")
}
