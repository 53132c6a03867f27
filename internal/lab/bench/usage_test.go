package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

func TestCountersSurviveSilenceAndRestart(t *testing.T) {
	const seconds = 9
	h := history{Server: report.NewServer("east", "a", seconds)}
	for _, s := range []struct{ second, pid, sent, lag float64 }{
		{0, 1, 1000, 5}, {1, 1, 1100, 5}, {2, 1, 1200, 5}, {4, 1, 1400, 6}, {5, 2, 300, 70}, {6, 2, 400, 80}, {7, 2, 500, 90}, {8, 2, 600, 90},
	} {
		h.add(int(s.second), time.Unix(int64(s.second), 0), driver.Info{
			"process_id": s.pid, "peer_sent_bytes": s.sent, "peer_messages_sent": s.sent, "repairs": s.sent / 100, "replication_lag_ms": s.lag,
		})
	}
	if want := (report.Series{100, 100, 100, 100, 300, 100, 100, 100, -1}); !slices.Equal(h.SentBytes, want) {
		t.Errorf("sent %v, want %v", h.SentBytes, want)
	}
	r := report.Record{Seconds: make([]report.Tally, seconds), Servers: map[string]report.Server{"e": h.Server}, Faults: []report.Fault{{At: 4}}}
	s := r.Summary()
	if n := s.Nodes; n.Bytes.Mean != 125 || n.Repairs != 10 || n.ReplicationLag != (report.Lag{FirstThird: 5, LastThird: 90, Highest: 90}) {
		t.Errorf("got %+v", n)
	}
	if s.Timeline[2].SilentNodes != 1 || s.Timeline[3].SilentNodes != 0 || s.Windows[0].Rise.Peak != 3 {
		t.Errorf("want one silent second and a threefold rise:\n%s", s.Text(true))
	}
}
