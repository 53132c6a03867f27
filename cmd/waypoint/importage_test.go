package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestAnOldExportLoadsOnlyIntoAnEmptyClusterOrOnRequest(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	dir, file, undated := s.cluster.Dir(), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "undated")
	if err := os.WriteFile(undated, []byte(`{"key":"hold","value":"12A"}`+"\n"+`{"exported":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	c := s.dial("us-east-1")
	write := func(command ...string) {
		testutil.Eventually(t, command[0]+" is answered", func() bool { return c.Do(command...).Err() == nil })
	}
	write("MSET", "hold", "12A", "fare", "399")
	wantOutput(t, "2 exported", "export", "--dir", dir, file)
	write("DEL", "hold")
	wantOutput(t, "0 cached, 2 skipped", "import", "--dir", dir, file)

	s.leap(50 * time.Second)
	wantFailure(t, "not within the last 45s", "import", "--dir", dir, file)
	wantFailure(t, "does not say when it began", "import", "--dir", dir, undated)
	c.Expect("GET hold", "_")
	wantOutput(t, "2 cached", "import", "--dir", dir, "--undo-deletes", file)
	c.Expect("GET hold", "$12A")

	write("DEL", "hold", "fare")
	s.leap(100 * time.Second)
	wantOutput(t, "2 cached", "import", "--dir", dir, file)
}

func TestAnImportDoesNotBeginWhileARegionIsCutOff(t *testing.T) {
	t.Parallel()
	cluster, file := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true}), filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(file, []byte(`{"key":"hold","value":"12A"}`+"\n"+`{"exported":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Fault("cut us-east us-west")
	wantFailure(t, "us-west is out of touch with us-east", "import", "--dir", cluster.Dir(), "--region", "us-east", file)
	wantOutput(t, "1 cached", "import", "--dir", cluster.Dir(), "--region", "us-east", "--undo-deletes", file)
}

func TestAnImportLeavesOutTheScopesThatAnEvictingRegionWouldJudge(t *testing.T) {
	const outside, evicting, keeping = 0, 1, 2
	s := &survey.Survey{Map: new(topology.Map), Reports: map[topology.NodeID]*survey.Report{}}
	for r, name := range []string{outside: "outside", evicting: "evicting", keeping: "keeping"} {
		id := topology.MakeID(stamp.Region(r), 1)
		s.Map.Regions[r] = &topology.Region{Name: name, Nodes: []topology.Node{{ID: id}}}
		s.Reports[id] = &survey.Report{Status: node.Status{Ready: true, Evicts: r == evicting}}
	}
	s.Map.Scopes = &topology.Scopes{List: []topology.Scope{{Prefix: "eu:", Regions: 1<<evicting | 1<<keeping}}}
	rows := transfer.Rows(func(sink transfer.Sink) error { return sink([]client.Row{{Key: "eu:fare"}, {Key: "fare"}}) })
	for writing, want := range map[string]string{"outside": `^fare .*--region keeping$`, "keeping": `^eu:fare fare $`} {
		got := ""
		for row, err := range sparingScopes(s, writing, rows) {
			if got += row.Key + " "; err != nil {
				got += err.Error()
			}
		}
		if !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("writing in %s gave %q", writing, got)
		}
	}
}
