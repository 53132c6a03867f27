package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/upgrade"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// firstNode unpacks a fixture, and returns a node's journal and its map.
func firstNode(t *testing.T, release, name string) (journal string, cluster *topology.Map) {
	const node = "us-east-1"
	dir := t.TempDir()
	unzip(t, fixture{release: release, name: name}.path(), dir)
	return filepath.Join(dir, node, "journal"), testutil.Must(control.CachedMap(filepath.Join(dir, node, "control"), "us-east", node))
}

func TestOnlySeveralRegionsThatHaveDecidedMustChooseHomes(t *testing.T) {
	t.Parallel()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	expect := func(ctx context.Context, what, journal string, cluster *topology.Map, want error) string {
		t.Helper()
		err := upgrade.CheckHomes(ctx, journal, cluster)
		if !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
		return fmt.Sprint(err)
	}

	journal, cluster := firstNode(t, fourthRelease, kindsName)
	expect(t.Context(), "with no decision", journal, cluster, nil)
	expect(ended, "with no time to read", journal, cluster, upgrade.ErrUnfinished)

	journal, cluster = firstNode(t, sixthRelease, kindsName)
	expect(t.Context(), "with decisions and no home", journal, cluster, upgrade.ErrChooseHomes)
	cluster.Regions[1].Retired = true
	expect(t.Context(), "with one region left", journal, cluster, nil)

	journal, cluster = firstNode(t, sixthRelease, "killed")
	said := expect(t.Context(), "with a home", journal, cluster, upgrade.ErrChooseHomes)
	t.Log(said)
	for text, want := range map[string]bool{
		"set 'checkpoint:' us-east": true, "set 'tail:' us-east": true, "set 'east:' us-east": true, westPrefix: true,
		"set '" + westPrefix: false, "sample": false,
	} {
		if strings.Contains(said, text) != want {
			t.Errorf("it is %t that the advice has %q", !want, text)
		}
	}
	testutil.NoError(t, upgrade.Journal(journal, cluster, slog.New(slog.DiscardHandler)))
	expect(t.Context(), "once converted", journal, cluster, nil)
}

func TestANodeThatMustChooseHomesChangesNothing(t *testing.T) {
	t.Parallel()
	journal, _ := firstNode(t, sixthRelease, "killed")
	dir := filepath.Dir(journal)
	files := func() map[string]string {
		all := map[string]string{}
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(dir, "*", "*"))) {
			all[path] = string(testutil.Must(os.ReadFile(path)))
		}
		return all
	}
	before := files()
	for _, how := range [][]string{{}, {"--check"}, {"--check-homes"}} {
		args := append([]string{"serve", "--dir", dir, "--region=us-east", "--name=us-east-1", "--zone=a"}, how...)
		out, err := exec.CommandContext(t.Context(), devtest.Binary(t), args...).CombinedOutput()
		if err == nil || !bytes.Contains(out, []byte("homes-chosen")) {
			t.Errorf("%s: %v: %s", how, err, out)
		}
	}
	if !maps.Equal(before, files()) {
		t.Error("the directory has changed")
	}
}
