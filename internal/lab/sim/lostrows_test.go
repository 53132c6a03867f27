package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The delete followed a change in the database, so the file's row is old.
func TestAFilesRowIsRefusedOnceARegionsLastWritesAreLost(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		w.isolateRegion(1)
		w.must(w.regions[1][0], "deleted", gateway.Op{Kind: gateway.Del, Plain: true})
		w.lostRegion = 1 << 1
		w.retire()
		w.runFor(second)
		for _, m := range w.regions[0] {
			w.expectOfRow("refused", m, "deleted")
		}
	})
}

func TestAFilesRowIsTakenAfterAPlannedRetirement(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.retireCleanly()
		w.runFor(second)
		w.expectOfRow("taken", w.machines[0], "unused")
	})
}
