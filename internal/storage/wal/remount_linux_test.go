package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// volume is a file system in an image, perhaps with an overlay on it.
type volume struct {
	*rig
	image, base, top string
	overlay          bool
}

func newVolume(t *testing.T, mkfs string, overlay bool) *volume {
	v := &volume{rig: newRig(t), image: filepath.Join(t.TempDir(), "image"), base: t.TempDir(), top: t.TempDir(), overlay: overlay}
	v.must(os.WriteFile(v.image, nil, 0o600))
	v.must(os.Truncate(v.image, 128<<20))
	if v.run(mkfs, "-q", v.image) != nil || v.mountBase() != nil {
		t.Skip("this needs root, a loop device, and", mkfs)
	}
	t.Cleanup(func() {
		v.kill()
		_, _ = syscall.Unmount(v.top, syscall.MNT_DETACH), syscall.Unmount(v.base, syscall.MNT_DETACH)
	})
	if v.mountTop() != nil {
		t.Skip("this needs overlayfs")
	}
	v.journal = filepath.Join(v.top, "journal")
	v.expect(Recovery{Empty: true}, 0)
	v.add(2)
	return v
}

func (v *volume) run(name string, args ...string) error {
	return exec.CommandContext(v.Context(), name, args...).Run()
}

func (v *volume) mountBase() error { return v.run("mount", "-o", "loop", v.image, v.base) }

// mountTop mounts what a container sees.
func (v *volume) mountTop() error {
	if !v.overlay {
		return syscall.Mount(v.base, v.top, "", syscall.MS_BIND, "")
	}
	options := ""
	for _, name := range []string{"lowerdir", "upperdir", "workdir"} {
		v.must(os.MkdirAll(filepath.Join(v.base, name), 0o700))
		options += "," + name + "=" + filepath.Join(v.base, name)
	}
	return syscall.Mount("overlay", v.top, "overlay", 0, options[1:])
}

// rerunWithOwnMounts runs the test in a process with a mount namespace of its own, unless this is that process.
// A namespace that another test makes meanwhile then gets no copy of its mounts.
func rerunWithOwnMounts(t *testing.T) (reran bool) {
	const variable = "WAL_TEST_OWN_MOUNTS"
	if os.Getenv(variable) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	switch out, err := child.CombinedOutput(); {
	case errors.Is(err, os.ErrPermission):
		t.Skip("this needs root")
	case err != nil:
		t.Errorf("%v:\n%s", err, out)
	case bytes.Contains(out, []byte("--- SKIP")):
		t.Skipf("%s", out)
	}
	return true
}

// Nothing on the volume tells whether it lost unsynced batches as it went.
func TestNoFileSystemIsBelievedAfterItWasMountedAgain(t *testing.T) {
	if rerunWithOwnMounts(t) {
		return
	}
	for name, mkfs := range map[string]string{"btrfs": "mkfs.btrfs", "overlay": "mkfs.ext4"} {
		t.Run(name, func(t *testing.T) {
			v := newVolume(t, mkfs, name == "overlay")
			v.expect(whole, 2)
			v.add(2)
			v.kill()
			v.must(syscall.Unmount(v.top, 0))
			v.must(syscall.Unmount(v.base, 0))
			testutil.Eventually(t, "the file system is gone", func() bool {
				return len(testutil.Must(exec.CommandContext(t.Context(), "losetup", "-j", v.image).Output())) == 0
			})
			v.must(v.mountBase())
			v.must(v.mountTop())
			v.expect(Recovery{Problem: "was not closed"}, 4)
		})
	}
}

// The mark on the witness goes with the container's overlay, or when memory is short.
func TestAKilledContainersJournalIsWhole(t *testing.T) {
	for name, mkfs := range map[string]string{"btrfs": "mkfs.btrfs", "overlay": "mkfs.ext4"} {
		t.Run(name, func(t *testing.T) {
			v := newVolume(t, mkfs, name == "overlay")
			// An overlay's proof rightly ends if another test unmounts a volume meanwhile.
			for range 20 {
				v.kill()
				f, err := os.Open(v.path(witnessName))
				v.must(err)
				hint(f, unix.F_SET_RW_HINT, 0)
				v.must(f.Close())
				v.must(syscall.Unmount(v.top, 0))
				v.must(v.mountTop())
				if v.reopen().Whole {
					return
				}
				v.add(1)
			}
			t.Error("it was never whole")
		})
	}
}

// sysfs has no directory for it.
func TestAKilledJournalOnTmpfsIsWholeByItsMark(t *testing.T) {
	dir := t.TempDir()
	if syscall.Mount("tmpfs", dir, "tmpfs", 0, "") != nil {
		t.Skip("this needs root")
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	r := newRig(t)
	r.journal = filepath.Join(dir, "journal")
	r.expect(Recovery{Empty: true}, 0)
	r.add(2)
	r.expect(whole, 2)
	r.reboot()
	r.expect(Recovery{Problem: "was not closed"}, 2)
}

func TestAKilledJournalOfTheThirdReleaseIsWhole(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.kill()
	f, err := os.Open(r.path(witnessName))
	r.must(err)
	here, err := r.settingOf(f)
	r.must(errors.Join(err, f.Close()))
	r.edit(witnessName, func(b []byte) []byte {
		binary.NativeEndian.PutUint64(b[cacheWord*wordBytes:], here.cacheWord(here.released))
		return b[:bootWord*wordBytes]
	})
	r.expect(whole, 2)
}
