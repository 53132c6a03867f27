package recovery

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestARetiredRegionsLastOutageLiftsNoEarlierOne(t *testing.T) {
	g := newGate(new(nodeview.View))
	g.RefuseTimes(1, stamp.Intervals{{From: 10, To: 20}, {From: 30, To: 40}})
	g.view.Retired, g.horizon[1] = 1<<1, 35
	for at, want := range map[stamp.Time]bool{15: true, 25: false, 35: false} {
		var req wire.Request
		req.Cut[1] = at
		if got := g.doubtedForGood(&req); got != want {
			t.Errorf("a reader with time %d is refused for good: %v", at, got)
		}
	}
}
