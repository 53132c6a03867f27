package recovery

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOnlyAGroupThatHasValuesToDropExpectsARetiredRegionsLoss(t *testing.T) {
	const final = 100 * stamp.Second
	for _, c := range []struct {
		watermark, ownLoss stamp.Time
		expects            bool
	}{{0, 2 * final, false}, {0, 0, true}, {0, final / 2, true}, {final - 1, 2 * final, true}, {final, 0, false}} {
		g := newGate(&nodeview.View{Seals: wire.Seals{Sealed: 1 << 1, Final: stamp.Vector{1: final}}})
		g.watermark[1], g.latest[g.home].At = c.watermark, c.ownLoss
		if expects := g.expectedLoss() != stamp.Never; expects != c.expects {
			t.Errorf("with %+v, it expects a loss: %v", c, expects)
		}
	}
}
