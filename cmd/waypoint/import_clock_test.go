package main

import (
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestAMigrationDatesTTLsByTheClustersClock(t *testing.T) {
	t.Parallel()
	valkey, url := startValkey(t)
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	s.leap(time.Hour)
	valkey.Expect("SET hold seat EX 1800", "+OK")
	wantOutput(t, "1 cached", "import", "--dir", s.cluster.Dir(), "--from", url)
	if left := s.dial("us-east-1").Do("TTL", "hold").Int; left < 1500 || left > 1800 {
		t.Errorf("a TTL of 1800 s became %d", left)
	}
}

func TestAnExportReadsTheRegionOfItsNode(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})}
	s.cluster.Fault("cut us-east us-west")
	for _, region := range []string{"us-east", "us-west"} {
		s.dial(region+"-1").Expect("SET in-"+region+" v", "+OK")
		out, err := waypoint(t, "export", "--partial", "--addr", s.cluster.Node(region+"-2").HTTP)
		if err != nil || !strings.Contains(out, `"in-`+region+`"`) {
			t.Errorf("the export of %s: %v\n%s", region, err, out)
		}
	}
}
