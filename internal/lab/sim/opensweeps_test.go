package sim

import (
	"testing"
)

// These stories show more needless refusals and misses that are still open; see open_test.go.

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
