package observe

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestWatcherMeasuresTheLastWindowAndWarnsOnce(t *testing.T) {
	const ms = stamp.Millisecond
	var log strings.Builder
	w := watcher{log: slog.New(slog.NewTextHandler(&log, nil)), warnedAt: map[string]time.Time{}}
	peer, m := topology.MakeID(0, 2), &topology.Map{}
	m.Regions[0] = &topology.Region{Nodes: []topology.Node{{ID: peer, Name: "b"}}}
	now, status, pings := time.Now(), node.Status{}, node.PingTimes{Peer: peer}
	for _, phase := range []struct {
		name                   string
		stalledPerSecond, trip stamp.Time
		percent, warnings      int
	}{
		{"sound", 20 * ms, ms, 2, 0},
		{"stalling", 910 * ms, ms, 91, 1},
		{"its peer is slow", 0, 90 * ms, 0, 2},
		{"sound again", 0, ms, 0, 2},
	} {
		var recent *survey.Recent
		for range 12 {
			pings.Count, pings.Sum = pings.Count+2, pings.Sum+2*phase.trip
			status.Stalled, status.Pings = status.Stalled+phase.stalledPerSecond, []node.PingTimes{pings}
			now = now.Add(time.Second)
			recent = w.take(now, &status, m)
		}
		if recent.StalledPercent() != phase.percent || recent.PingTrips[peer] != survey.Lag(phase.trip.Duration()) || strings.Count(log.String(), "WARN") != phase.warnings {
			t.Errorf("%s: measured %+v, and logged:\n%s", phase.name, recent, &log)
		}
	}
}
