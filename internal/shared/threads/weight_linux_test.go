package threads

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// A node that was started from a shell must not slow all else in that terminal.
func TestOnlyASessionsLeaderChangesItsNiceness(t *testing.T) {
	const name, variable = "TestOnlyASessionsLeaderChangesItsNiceness", "NICENESS_TEST_CHILD"
	// A kernel that does not weigh sessions has no such file.
	show := func() string { text, _ := os.ReadFile("/proc/self/autogroup"); return string(text) }
	if os.Getenv(variable) != "" {
		for _, niceness := range []int{5, 0} {
			for !SetNiceness(niceness) {
				time.Sleep(time.Millisecond)
			}
			fmt.Print(show())
		}
		return
	}
	own := show()
	for _, leads := range []bool{true, false} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", name)
		child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Setsid: leads}
		got := string(testutil.Must(child.Output()))
		if lowered, back := strings.Index(got, "nice 5\n"), strings.Index(got, "nice 0\n"); leads && own != "" && (lowered < 0 || back < lowered) {
			t.Errorf("a leader had %q", got)
		} else if !leads && !strings.HasPrefix(got, own+own) {
			t.Errorf("a member of %q had %q", own, got)
		}
	}
}
