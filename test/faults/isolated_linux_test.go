package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

const isolatedVariable = "FAULTS_ISOLATED"

// isolate runs the test again in network and mount namespaces of its own, and
// reports whether this is that run. Whatever the test sets up there is unseen by
// the machine, and goes with the process.
func isolate(t *testing.T) bool {
	t.Helper()
	return isolateWith(t, 0)
}

// isolateWith is isolate with further kinds of namespace.
func isolateWith(t *testing.T, more uintptr) bool {
	t.Helper()
	if os.Getenv(isolatedVariable) != "" {
		command(t, "ip link set lo up")
		return true
	}
	devtest.Program(t, "ip")
	devtest.PlainBinary(t)
	awaitCalm(t, stolenShare) // here, where the wait does not count against the timeout below
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", fmt.Sprint("-long=", *long), "-congestion="+*congestion, "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), isolatedVariable+"=1", calmBudgetVariable+"=")
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | more}
	if err := cmd.Start(); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("making namespaces needs root: %v", err)
	} else if err != nil {
		t.Fatalf("CI must run as root, to make namespaces: %v", err)
	}
	if err := cmd.Wait(); err != nil {
		t.Error(err)
	}
	return false
}

// command runs a line of words that hold no spaces.
func command(t testing.TB, line string) {
	t.Helper()
	words := strings.Fields(line)
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
}

func TestFullDisk(t *testing.T) {
	if !isolate(t) {
		return
	}
	r := newRig(t)
	disk := filepath.Join(r.dir, "us-east-2")
	r.must(os.Mkdir(disk, 0o700))
	r.must(syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=8m"))
	t.Cleanup(func() { r.must(syscall.Unmount(disk, syscall.MNT_DETACH)) })
	r.mayCrash = true
	r.boot(1, 3)
	l, o, began := r.startBookings(4*time.Second, noAborts), outages{}, r.now()
	r.inParallel(names("bulk", 600), r.file.Nodes, setPadded(16<<10))
	r.eventually("the node says that its disk is full", func() bool {
		return strings.Contains(r.log("us-east-2"), syscall.ENOSPC.Error())
	})
	time.Sleep(time.Second)
	r.must(syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT, "size=256m"))
	r.fault("restart", "us-east-2")
	r.ready("us-east-2")
	o.add(r, began, "us-east-2")
	l.finishUnharmed(o)
	if err := r.dev.Crashes(); err != nil && strings.Contains(err.Error(), "panic") {
		t.Error(err)
	}
}
