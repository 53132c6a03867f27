package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestAHomeThatLeftARegionOfCopiesNamesItsHalt(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, homed(asItIs), func(w *world) {
		first, heir := w.regions[0], w.regions[1][0]
		w.expectReply(first[0], w.seatDecision("INCR"), "1")
		w.runFor(second)
		backUp(first)
		w.restoreWhole(first)
		markCopied(first)
		startAll(first)
		w.awaitReady()
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		w.runFor(2 * second)
		if err := w.attempt(heir, w.seatDecision("INCR")).Err; !halts(err) {
			w.failf("not halted: %v", err)
		}
		w.resumeDecisions()
		w.runFor(2 * second)
		w.expectReply(heir, w.seatDecision("INCR"), "2")
	})
}
