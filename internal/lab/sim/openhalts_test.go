package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// This story shows what is still open around halts; see open_test.go.

func TestAHomeThatLeftARegionOfCopiesNamesItsHalt(t *testing.T) {
	expectFailure(t, "a halt that is not named", "not halted", Chaos, []int{3, 3}, asItIs, func(w *world) {
		first := w.regions[0]
		w.expectReply(first[0], w.seatDecision("INCR"), "1")
		w.runFor(second)
		stopAll(first)
		markCopied(first)
		startAll(first)
		w.awaitReady()
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		w.runFor(2 * second)
		if err := w.attempt(w.regions[1][0], w.seatDecision("INCR")).Err; !halts(err) {
			w.failf("not halted: %v", err)
		}
	})
}
