package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The sound region's cut rests in the outage of which the restored one has told it.
func TestARegionServesWhileARestoredOneAwaitsNodes(t *testing.T) {
	direct(t, Disaster, []int{3, 3, 3}, syncingAlways, func(w *world) {
		sound, restored := w.machines[0], w.regions[1]
		w.runFor(second)
		backUp(restored)
		w.runFor(second)
		w.setSoon(restored[0], fare)
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.restoreWhole(restored)
		stopAll(w.regions[2][:1])
		w.runFor(200 * ms)
		startAll(restored)
		w.runFor(w.between(3*second, 4*second))
		mend()
		w.cutPipes(500*ms, pipesBetween(slices.Concat(w.regions[0], w.regions[2]), restored)...) // it speaks before it hears
		w.runFor(4 * second)
		for _, m := range w.regions[0] {
			read := w.must(sound, "price", gateway.Op{Kind: gateway.Get})
			w.must(m, "price", gateway.Op{Kind: gateway.Get, Token: read.Token})
		}
		startAll(w.regions[2][:1])
	})
}
