package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// These stories show more needless refusals and misses that are still open; see open_test.go.

// A node that may evict cannot tell an absent key from one that only others still have.
func TestAnExpireOfAnAbsentKeyCancelsNoLaterFill(t *testing.T) {
	evicting := func(p *plan) { p.evict = true }
	expectFailure(t, "a needless miss", "got w[-1], not", Chaos, []int{3, 3}, evicting, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.keys[0].fills = true
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.must(far, string(w.keys[0].name), node.Op{Kind: node.Expire, Plain: true, TTL: hour})
		w.runFor(second)
		fill := w.missAndFill(near, w.get(near, 0, newSession()))
		mend()
		w.runFor(second)
		w.shows(w.get(near, 0, fill.session), fill.write.number)
	})
}

// Three nodes are drained. They refuse the call, and do not say who holds their replicas now.
func TestANodeWhoseMapIsLateServesWhileItsRegionShrinks(t *testing.T) {
	expectFailure(t, "TRYAGAIN while a cluster shrinks", "gave TRYAGAIN", Chaos, []int{7}, asItIs, func(w *world) {
		entry := w.machines[6]
		w.runFor(second)
		entry.mapsFrom = w.now + 3*second
		w.moveGroup(w.machines[3:6])
		w.expect(nil, w.get(entry, fare, newSession()))
	})
}
