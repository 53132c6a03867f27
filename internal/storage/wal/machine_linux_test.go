package wal

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAContainersSharedMemoryIsNotTrusted(t *testing.T) {
	const inside = "WAYPOINT_TEST_CONTAINED"
	if os.Getenv(inside) != "" {
		if m, err := thisMachine(); err != nil || m.lasting {
			t.Fatalf("%+v, %v", m, err)
		}
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("a new namespace needs root")
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWIPC}
	if out, err := cmd.CombinedOutput(); os.IsPermission(err) {
		t.Skip("this process may not make a namespace")
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
