// Package known shows the bugs that docs/known-issues.md lists, on real processes.
//
// Each script in scripts/ is expected to fail: it exits 1 while its bug is there, 0 if the bug
// did not show, and 2 if it could not run. With CONTROL=1 it leaves its trigger out, and should
// pass. Once a bug is fixed, a test in the ordinary suite takes the place of its script.
package known

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const (
	library = "scripts/wp.py"
	// Each script has its own ports, above those of the other tests.
	firstPort, portsEach = 30001, 100
)

func TestKnownBugs(t *testing.T) {
	python := devtest.InstallPython(t)
	scripts := slices.DeleteFunc(testutil.Must(filepath.Glob("scripts/*.py")), func(path string) bool { return path == library })
	for i, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			cmd := python.Command(script)
			cmd.Env = append(cmd.Env, "WAYPOINT="+devtest.PlainBinary(t), fmt.Sprint("PORT=", firstPort+i*portsEach))
			out, err := cmd.CombinedOutput()
			switch status := cmd.ProcessState.ExitCode(); {
			case status == 1 && bytes.Contains(out, []byte("expected: ")):
				t.Logf("failed, as expected:\n%s", out)
			case status == 0:
				t.Logf("the bug did not show this time:\n%s", out)
			default:
				t.Errorf("the script could not run: %v\n%s", err, out)
			}
		})
	}
}
