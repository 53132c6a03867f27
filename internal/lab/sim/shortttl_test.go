package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The write waits for the floor for longer than it lives. It must still replace the old value.
func TestAWaitForTheFloorSpoilsNoID(t *testing.T) {
	far := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 110 * ms, 5 * ms}, {110 * ms, 0, 110 * ms}, {5 * ms, 110 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 3, 3}, far, func(w *world) {
		const ttl = 100 * ms
		m := w.regions[0][0]
		w.scopeBeyondOutsider()
		left := w.set(w.regions[2][0], 0, newSession())
		c := w.issue(gateway.Op{Kind: gateway.Set, TTL: ttl, ID: stamp.Version{Time: m.clock(), Rand: 1}}, 2, m, left, nil)
		if w.expect(nil, w.ask(c)); c.op.TokenWait < ttl {
			w.failf("it waited for only %v", c.op.TokenWait.Duration())
		}
		w.shows(w.get(m, 2, c.session), -1)
		w.runFor(second)
		w.shows(w.get(w.regions[1][0], 2, newSession()), -1)
	})
}
