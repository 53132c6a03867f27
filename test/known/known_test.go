// Package known shows the bugs that docs/reference/known-issues.md lists, on real processes.
//
// Each script in scripts/ must show its bug in every run, by ending with a failed wp.verdict. With
// CONTROL=1 it leaves its trigger out, and must pass. The test fails otherwise, so once a bug is
// fixed, a test in the ordinary suite takes the place of its script.
//
// Scripts run side by side, perhaps on a busy machine. One whose bug is a delay calls wp.timed first.
// Such a machine could fail its control, so that runs only when asked for:
//
//	TIMED=1 go test -v ./test/known -parallel 1
package known

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const (
	library = "wp"
	// Each running script has its own ports, above those of the other tests and below the kernel's.
	firstPort, portsEach, mostAtOnce = 30001, 200, 13
)

// A script's exit statuses. Any other means that it could not run.
const (
	right = 0
	wrong = 1
	timed = 3
)

func TestKnownBugs(t *testing.T) {
	python, binary := devtest.InstallPython(t), devtest.PlainBinary(t)
	ports := make(chan int, mostAtOnce)
	for i := range mostAtOnce {
		ports <- firstPort + i*portsEach
	}
	expect := func(script, control string, want int, otherwise string) func(*testing.T) {
		return func(t *testing.T) {
			t.Parallel()
			port := <-ports
			defer func() { ports <- port }()
			cmd := python.Command(script)
			cmd.Env = append(cmd.Env, "WAYPOINT="+binary, fmt.Sprint("PORT=", port), "CONTROL="+control)
			out, err := cmd.CombinedOutput()
			switch status := cmd.ProcessState.ExitCode(); {
			case status == timed:
				t.Skip("runs with TIMED=1")
			case status != right && status != wrong, !bytes.Contains(out, []byte("expected: ")):
				t.Errorf("the script gave no verdict: %v\n%s", err, out)
			case status != want:
				t.Errorf("%s:\n%s", otherwise, out)
			default:
				t.Logf("%s", out)
			}
		}
	}
	for _, script := range testutil.Must(filepath.Glob("scripts/*.py")) {
		if name := strings.TrimSuffix(filepath.Base(script), ".py"); name != library {
			t.Run(name, expect(script, "0", wrong, "the bug did not show; if it is fixed, make this an ordinary test"))
			t.Run(name+"_control", expect(script, "1", right, "the script fails without its trigger"))
		}
	}
}
