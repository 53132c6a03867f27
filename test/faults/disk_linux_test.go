package faults

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// isolateWithDisks is isolate, for a test that makes disks.
func isolateWithDisks(t *testing.T) bool {
	t.Helper()
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		t.Skipf("making a disk needs a loop device: %v", err)
	}
	devtest.Program(t, "mkfs.ext4")
	return isolate(t)
}

// disk is a file system that holds one node's directory and nothing else.
type disk struct{ image, dir string }

// giveDisk must come before the node first starts.
func (r *rig) giveDisk(name string) disk {
	r.t.Helper()
	d := disk{filepath.Join(r.t.TempDir(), "image"), filepath.Join(r.dir, name)}
	r.must(os.Mkdir(d.dir, 0o700))
	command(r.t, "mkfs.ext4 -q "+d.image+" 512M")
	r.mount(d)
	r.t.Cleanup(func() { r.must(syscall.Unmount(d.dir, syscall.MNT_DETACH)) })
	return d
}

func (r *rig) mount(d disk) { command(r.t, "mount -o loop "+d.image+" "+d.dir) }

// dropUnsynced leaves the disk of a killed node as a loss of power would.
func (r *rig) dropUnsynced(d disk) {
	r.t.Helper()
	const ext4Shutdown, flushNothing = 0x8004587d, 2
	dir, err := os.Open(d.dir)
	r.must(err)
	r.must(unix.IoctlSetPointerInt(int(dir.Fd()), ext4Shutdown, flushNothing))
	r.must(dir.Close())
	r.must(syscall.Unmount(d.dir, 0))
	r.mount(d)
}

// emptySharedMemory does so for nodes that start from now on, as a new container would.
func (r *rig) emptySharedMemory() { r.must(syscall.Mount("tmpfs", "/dev/shm", "tmpfs", 0, "")) }

// blackout cuts the power of every node, and starts them again.
func (r *rig) blackout(disks map[string]disk) {
	r.t.Helper()
	r.dev.Kill()
	for _, d := range disks {
		r.dropUnsynced(d)
	}
	r.emptySharedMemory()
	r.pool.Close()
	r.startAgain()
}

func (r *rig) freeze(d disk, seconds string, meanwhile func()) {
	// The shell thaws the disk even if the test is killed meanwhile.
	shell := exec.Command("sh", "-c", `fsfreeze -f "$0" && echo && sleep "$1" && fsfreeze -u "$0"`, d.dir, seconds)
	frozen, err := shell.StdoutPipe()
	r.must(errors.Join(err, shell.Start()))
	_, err = frozen.Read(make([]byte, 1))
	r.must(err)
	meanwhile()
	r.must(shell.Wait())
}

// A disk that blocks silences its node as a pause does, but must harm no other.
func TestBlockedDisk(t *testing.T) {
	devtest.Program(t, "fsfreeze")
	if !isolateWithDisks(t) {
		return
	}
	const victim = "us-east-2"
	r := newRig(t)
	d := r.giveDisk(victim)
	r.boot(2, 3)
	l, o := r.startBookings(8*time.Second, noAborts), outages{}
	freeze := func(seconds string, meanwhile func()) {
		began := r.now()
		r.freeze(d, seconds, meanwhile)
		r.ready(victim)
		o.add(r, began, victim)
	}
	freeze("1", func() {})
	time.Sleep(time.Second)
	freeze("2", func() { r.inParallel(names("ballast", 30), r.file.Nodes[:1], setPadded(100_000)) })
	l.finishUnharmed(o)
	if !slices.ContainsFunc(r.attempts, func(a attempt) bool { return a.node == victim && a.outcome == silent }) {
		t.Error("the node answered every call, so its disk was not blocked")
	}
}

// There is one region, so that no other can make up for what the disks lose.
func TestPowerLoss(t *testing.T) {
	if !isolateWithDisks(t) {
		return
	}
	begin := func(t *testing.T, flags ...string) (*rig, map[string]disk) {
		r, disks := newRig(t), map[string]disk{}
		for _, name := range []string{"us-east-1", "us-east-2", "us-east-3"} {
			disks[name] = r.giveDisk(name)
		}
		r.boot(1, 3, flags...)
		return r, disks
	}
	t.Run("each node in turn", func(t *testing.T) {
		r, disks := begin(t)
		l := r.startBookings(3*time.Second, noAborts)
		for name, d := range disks {
			time.Sleep(700 * time.Millisecond)
			r.fault("kill", name)
			r.dropUnsynced(d)
			r.emptySharedMemory()
			r.fault("restart", name)
			r.ready(name)
		}
		l.finish()
	})
	t.Run("two at once, just after the third has stopped", func(t *testing.T) {
		r, disks := begin(t)
		all, keys := []string{"us-east-1", "us-east-2", "us-east-3"}, names("rare", 10)
		// A signal is quicker than a fault, so the third is not missed before the end.
		stop := func(name string) { r.must(syscall.Kill(r.node(name).PID, syscall.SIGSTOP)) }
		stop(all[2])
		r.session(r.node(all[0]), r.node(all[1])).mustWrite(history.Set, keys...)
		stop(all[0])
		stop(all[1])
		r.blackout(map[string]disk{all[0]: disks[all[0]], all[1]: disks[all[1]]})
		time.Sleep(time.Second) // a new session is sure to see writes this old
		if i := slices.Index(r.session(r.file.Nodes...).mustRead(keys...), ""); i >= 0 {
			t.Errorf("%s is lost", keys[i])
		}
	})
	t.Run("all at once, syncing always", func(t *testing.T) {
		r, disks := begin(t, "--sync=always")
		l := r.startBookings(4*time.Second, anyMayAbort)
		for range 2 {
			time.Sleep(700 * time.Millisecond)
			r.blackout(disks)
		}
		l.finish()
	})
	t.Run("all at once, and old sessions are told", func(t *testing.T) {
		r, disks := begin(t)
		r.expected = []string{"LOST"}
		var sessions sync.WaitGroup
		var over atomic.Bool
		var told atomic.Int32
		for range 16 {
			s, keys := r.session(r.file.Nodes...), names(r.unique("own:"), 8)
			s.mustWrite(history.Set, keys...)
			sessions.Go(func() {
				for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
					s.write(history.Set, pick(keys))
					s.read(pick(keys))
				}
				if s.read(keys...); s.last.outcome == "LOST" {
					told.Add(1)
				}
			})
		}
		time.Sleep(1500 * time.Millisecond)
		r.blackout(disks)
		time.Sleep(time.Second)
		over.Store(true)
		sessions.Wait()
		if r.checkAnswers(); told.Load() == 0 {
			t.Error("no session was told of a loss")
		}
		fresh := r.session(r.file.Nodes...)
		fresh.mustWrite(history.Set, "after")
		fresh.mustRead("after")
	})
}

// Containers come back from a kill with their disks, but with empty shared memory.
// No write is lost, and so no session is told that one may be.
func TestContainersKilled(t *testing.T) {
	if !isolateWith(t, syscall.CLONE_NEWIPC) {
		return
	}
	r := newRig(t)
	r.emptySharedMemory()
	r.boot(1, 3)
	s, keys := r.session(r.file.Nodes...), names("kept", 100)
	s.mustWrite(history.Set, keys...)

	two := []string{"us-east-1", "us-east-2"}
	for _, name := range two {
		r.fault("kill", name)
	}
	r.emptySharedMemory()
	for _, name := range two {
		r.fault("restart", name)
	}
	r.ready(two...)
	s.mustRead(keys...)

	s.mustWrite(history.Set, keys...)
	r.blackout(nil)
	s.mustRead(keys...)
	r.checkAnswers()
}

// Between a kill and the restart, another cluster runs at the same path, as it may
// under other mounts.
func TestAnotherClusterAtTheSamePath(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t)
	r.emptySharedMemory()
	r.boot(1, 3)
	s, keys := r.session(r.file.Nodes...), names("kept", 100)
	s.mustWrite(history.Set, keys...)
	r.dev.Kill()
	r.pool.Close()
	if left, err := os.ReadDir("/dev/shm"); err != nil || len(left) > 0 {
		t.Errorf("shared memory, where another cluster could harm it, holds %v: %v", left, err)
	}

	r.must(syscall.Mount("tmpfs", r.dir, "tmpfs", 0, ""))
	other := newRig(t)
	other.dir = r.dir
	other.boot(1, 3)
	other.dev.Stop()
	r.must(syscall.Unmount(r.dir, syscall.MNT_DETACH))

	r.startAgain()
	s.mustRead(keys...)
	r.checkAnswers()
}
