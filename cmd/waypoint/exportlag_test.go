package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestAnExportWaitsAWhileForANodeThatLags(t *testing.T) {
	m := topology.Map{Shards: 1}
	m.Regions[0], m.Regions[1] = &topology.Region{}, &topology.Region{}
	at := func(floor, received stamp.Time) *survey.Report {
		report := new(survey.Report)
		report.Floor, report.Replicas = &stamp.Vector{1: floor}, []replica.Status{{Serving: true, Watermark: stamp.Vector{1: received}}}
		return report
	}
	synctest.Test(t, func(t *testing.T) {
		for pace, want := range map[stamp.Time]stamp.Time{20: 100, 0: 0} {
			ahead, behind := stamp.Time(90), stamp.Time(0)
			reports := caughtUp(t.Context(), &m, 0, func() nodeReports {
				ahead, behind = ahead+10, behind+pace
				return nodeReports{1: at(ahead, ahead), 2: at(ahead, behind)}
			})
			if got := reports[2].Floor[1]; got != want {
				t.Errorf("at a pace of %d, the export began with a floor of %d, not %d", pace, got, want)
			}
		}
	})
}

func TestAnExportReadsNoNodeThatIsBehindItsDate(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})
	east, m, r, err := clusterFlags{Dir: cluster.Dir()}.clientOptions(t.Context(), "us-east")
	testutil.NoError(t, err)
	asker, behind, date := testutil.Must(survey.WithKeys("")), m.Regions[r].Nodes[0], time.Now().Truncate(time.Second)
	east.Check = func(ctx context.Context, id topology.NodeID) error {
		if id == behind.ID {
			return showsDate(ctx, asker, m, id, date.Add(time.Hour))
		}
		return showsDate(ctx, asker, m, id, date)
	}
	testutil.NoError(t, transfer.FromWaypoint(t.Context(), east, m, "*", func([]transfer.Row) error { return nil }))
	if stats := string(resptest.Dial(t, behind.Addr).Do("INFO", "commandstats").Text); strings.Contains(stats, "cmdstat_scan") {
		t.Errorf("the node that is behind was read:\n%s", stats)
	}
}
