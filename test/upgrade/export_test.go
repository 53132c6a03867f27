package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The release did not record that it had never evicted.
func TestAnUpgradedClusterIsExportedWhileANodeIsDown(t *testing.T) {
	dir, binary := t.TempDir(), devtest.Binary(t)
	unzip(t, fixture{release: fourthRelease, name: "stopped"}.path(), dir)
	nodes := start(t, binary, dir).File().Nodes
	run := func(words ...string) ([]byte, error) {
		return exec.CommandContext(t.Context(), binary, words...).CombinedOutput()
	}
	_, err := run("fault", "--dir", dir, "kill", nodes[2].Name)
	testutil.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.jsonl")
	if out, err := run("export", "--addr", nodes[0].HTTP, path); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if keys := regexp.MustCompile(`"key":"\w+:value:\d+"`).FindAll(testutil.Must(os.ReadFile(path)), -1); len(keys) != 2*keysPerKind {
		t.Errorf("of the plain values, it has %s", keys)
	}
}
