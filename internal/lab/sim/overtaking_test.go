package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The way through the first region is far shorter than the link that writes take. The node has no replica.
func TestASessionThatOvertakesItsWritesIsNotRefused(t *testing.T) {
	shortcut := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 4 * ms, 5 * ms}, {4 * ms, 0, 110 * ms}, {5 * ms, 110 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 4, 3}, shortcut, func(w *world) {
		w.runFor(second)
		wrote := w.set(w.regions[2][0], fare, newSession())
		w.runFor(9 * ms)
		m := w.regions[1][3]
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: m.clock(), Rand: 1}}, hold, m, wrote, nil)))
	})
}
