package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// No node knows of the later history, and nobody says --restored.
func TestDecisionsHaltOnceAWholeClusterIsPutBackFromCopies(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		home := w.regions[0]
		w.expectReply(home[0], w.seatDecision("INCR"), "1")
		w.runFor(second)
		backUp(w.machines)
		lost := w.seatDecision("INCR")
		w.expectReply(home[0], lost, "2")
		w.restoreWhole(w.machines)
		markCopied(w.machines)
		for range 2 { // the halt outlasts the audit, and a restart
			startAll(w.machines)
			w.awaitReady()
			w.runFor(2 * second)
			for _, m := range home {
				if err := w.attempt(m, w.seatDecision("INCR")).Err; !halts(err) {
					w.failf("not halted: %v", err)
				}
			}
			stopAll(w.machines)
		}
		startAll(w.machines)
		w.awaitReady()
		w.resumeDecisions()
		for _, r := range []int{0, 1} {
			w.runFor(500 * ms)
			if err := w.attempt(w.regions[r][0], lost).Err; !errors.Is(err, gateway.ErrBadID) {
				w.failf("an ID from before the restore got %v", err)
			}
			w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		}
		w.expectReply(home[0], w.seatDecision("INCR"), "2")
	})
}

func TestDecisionsGoOnIfAGroupHasTwoOriginalDisks(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "1")
		stopAll(w.machines)
		markCopied([]*machine{pick(w.dice, w.machines...)})
		startAll(w.machines)
		w.awaitReady()
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "2")
	})
}

func TestStatusTellsOfAStartFromCopiesBeforeAnyDecision(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stopAll(w.machines)
		markCopied(w.machines)
		startAll(w.machines)
		w.awaitReady()
		if !w.machines[0].showsHalt() {
			w.failf("no status tells of the halt")
		}
	})
}
