package upgrade

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// This is expected to fail, for a known issue: the release did not record that it had never evicted.
func TestAnUpgradedClusterIsExportedWhileANodeIsDown(t *testing.T) {
	dir, binary := t.TempDir(), devtest.Binary(t)
	unzip(t, fixture{release: fourthRelease, name: "stopped"}.path(), dir)
	nodes := start(t, binary, dir).File().Nodes
	run := func(words ...string) ([]byte, error) {
		return exec.CommandContext(t.Context(), binary, words...).CombinedOutput()
	}
	_, err := run("fault", "--dir", dir, "kill", nodes[2].Name)
	testutil.NoError(t, err)
	switch out, err := run("export", "--addr", nodes[0].HTTP, filepath.Join(t.TempDir(), "backup.jsonl")); {
	case err == nil:
		t.Error("this passes now, so make it an ordinary test")
	case bytes.Contains(out, []byte("evict")):
		t.Logf("expected to fail, for a known issue: %s", out)
	default:
		t.Errorf("it fails in another way: %v: %s", err, out)
	}
}
