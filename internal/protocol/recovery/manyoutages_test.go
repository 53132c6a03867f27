package recovery

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// This shows a known issue. Past its bound a group takes its two oldest outages for one, and
// refuses a session that was last used between them. A story of so many restarts takes minutes.
func TestAnIdleSessionOutlivesAnyNumberOfOutages(t *testing.T) {
	g := newGate(new(nodeview.View))
	idle := &wire.Request{Verb: wire.Read, Cut: stamp.Vector{15 * stamp.Second}}
	for n := stamp.Time(1); n <= 2*stamp.MaxIntervals; n++ {
		from := 10 * n * stamp.Second
		g.Doubts.Merge(&wire.Doubts{Outages: stamp.Intervals{{From: from, To: from + stamp.Second}}})
		g.RefuseTimes(g.home, g.Doubts.Outages)
		if !g.doubted(idle) {
			continue
		}
		if n <= stamp.MaxIntervals {
			t.Fatalf("it is refused after only %d outages", n)
		}
		t.Logf("expected to fail, for the known issue %q: refused after %d outages", "needless LOST", n)
		return
	}
	t.Error("this passes now, so make it an ordinary test")
}
