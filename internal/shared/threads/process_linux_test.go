package threads

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAProcessIsRunnableUnlessItIsPausedOrDead(t *testing.T) {
	own := testutil.Must(List())
	defer own.Close()
	testutil.Eventually(t, "this process is runnable", func() bool { return AnyRunnable(own) })
	busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	testutil.NoError(t, busy.Start())
	list := testutil.Must(os.Open(fmt.Sprintf("/proc/%d/task", busy.Process.Pid)))
	defer list.Close()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT, syscall.SIGKILL} {
		testutil.NoError(t, busy.Process.Signal(signal))
		testutil.Eventually(t, "the list shows "+signal.String(), func() bool { return AnyRunnable(list) == (signal == syscall.SIGCONT) })
	}
	if _ = busy.Wait(); AnyRunnable(list) {
		t.Error("a process that has gone is runnable")
	}
}
