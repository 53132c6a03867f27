package recovery

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOnlyAnInquestSparesAnOlderSession(t *testing.T) {
	const epoch, recovered, restart, at = 100, 200, 300, 400
	early, late := stamp.Vector{recovered}, stamp.Vector{at + 1}
	for name, c := range map[string]struct {
		destroyed stamp.Interval
		lost      bool
	}{
		"no inquest":                      {stamp.Interval{}, true},
		"an inquest into an earlier loss": {stamp.Interval{From: 1, To: epoch - 1}, true},
		"an inquest":                      {stamp.Interval{From: recovered, To: restart}, false},
	} {
		g := newGate(new(nodeview.View))
		g.NoteLoss(g.home, wire.Loss{At: at, Recovered: recovered, Epoch: epoch, Destroyed: c.destroyed})
		for _, req := range []*wire.Request{
			{Verb: wire.Snapshot, Cut: late, Read: wire.ReadArgs{TokenCut: early}},
			{Verb: wire.Read, Cut: late, Before: early, Restart: restart},
		} {
			if lost := g.inLoss(req, g.home); lost != c.lost {
				t.Errorf("after %s, verb %d gets LOST: %t", name, req.Verb, lost)
			}
		}
	}
}
