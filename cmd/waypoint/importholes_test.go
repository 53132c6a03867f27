package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// A cut stands in for an eviction from before the setting was changed.
func TestAnImportLeavesOutTheKeysThatAnyReplicaHasOnceNothingEvicts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	args := []string{"--config", write("settings", "evict = true")}
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, ServeArgs: args})}
	write("settings", "evict = false")
	for _, n := range s.cluster.File().Nodes {
		s.cluster.Fault("restart " + n.Name)
		testutil.Eventually(t, n.Name+" takes connections", func() bool {
			c, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.Addr)
			return err == nil && c.Close() == nil
		})
		c := s.dial(n.Name)
		testutil.Eventually(t, n.Name+" serves", func() bool { return string(c.Do("WP.READY").Text) == "YES" })
	}
	east, west := s.dial("us-east-1"), s.dial("us-west-1")
	testutil.Eventually(t, "the seat is set", func() bool { return west.Do("SET", "seat", "1").Err() == nil })
	for _, n := range s.cluster.File().Nodes {
		c := s.dial(n.Name)
		testutil.Eventually(t, n.Name+" has caught up", func() bool { return resptest.Text(c.Do("GET", "seat")) == "$1" })
	}
	s.cluster.Fault("cut us-east us-west")
	testutil.Eventually(t, "the fare is set", func() bool { return west.Do("SET", "fare", "455").Err() == nil })
	file := write("backup", `{"key":"fare","value":"399"}`+"\n"+`{"key":"hold","value":"12A"}`+"\n"+`{"exported":2}`)
	wantOutput(t, "2 cached", "import", "--dir", s.cluster.Dir(), "--region", "us-east", "--undo-deletes", file)
	testutil.Eventually(t, "only the hold is imported", func() bool { return resptest.Text(east.Do("MGET", "fare", "hold")) == "*[_ $12A]" })
}

func TestAFillRefusesARegionThatEvictsBesideOneThatDoesNot(t *testing.T) {
	t.Parallel()
	settings := filepath.Join(t.TempDir(), "settings")
	testutil.NoError(t, os.WriteFile(settings, nil, 0o600))
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, ServeArgs: []string{"--config", settings}})
	testutil.NoError(t, os.WriteFile(settings, []byte("evict = true"), 0o600))
	cluster.Fault("restart us-west-3")
	testutil.Eventually(t, "us-west-3 evicts", func() bool {
		report, err := survey.Plain().Report(t.Context(), cluster.Node("us-west-3").HTTP)
		return err == nil && report.Ready && report.Evicts
	})
	wantFailure(t, "use --region us-east, or accept that with --replace-evicted", "fill", "--dir", cluster.Dir(), "--region", "us-west")
	wantOutput(t, "writing in us-east", "fill", "--addr", cluster.Node("us-west-1").HTTP)
	wantOutput(t, "0 cached", "fill", "--dir", cluster.Dir(), "--region", "us-west", "--replace-evicted")
}
