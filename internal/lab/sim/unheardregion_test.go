package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The table of scopes comes by the node's links, ahead of the map that has the new region.
func TestAScopeInARegionThatANodeHasYetToHearOfIsNotRetired(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, func(p *plan) { p.lateRegion, p.length = true, 1e6*hour }, func(w *world) {
		behind := w.machines[3]
		w.length = second
		w.runFor(second)
		behind.mapsFrom = w.now + 6*second
		w.addRegion(1)
		w.runFor(2 * second)
		w.propose(0, 1<<1)
		w.runFor(2 * second)
		w.expect(gateway.ErrTryAgain, w.get(behind, 0, newSession()))
		w.runFor(3 * second)
		w.expect(nil, w.get(behind, 0, newSession()))
	})
}
