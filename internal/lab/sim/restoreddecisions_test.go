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

func TestAPollAfterAStartFromCopiesLeavesAMessagesWrite(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.insist(m, w.seatOp(gateway.Del, nil))
		message := w.stampAt(m)
		w.startFromCopies(w.machines)
		for range 3 {
			w.expectReply(m, w.seatDecision("GETDEL"), "")
		}
		w.insist(m, asStep(w.seatOp(gateway.Set, []byte("answer")), message, 0))
		w.expectSeat("answer")
		w.expectReply(m, w.seatDecision("GETDEL"), "answer")
		w.expectSeat("")
	})
}

// startFromCopies restarts some machines from moved directories, and resumes their decisions.
func (w *world) startFromCopies(machines []*machine) {
	w.runFor(second)
	stopAll(machines)
	markCopied(machines)
	startAll(machines)
	w.awaitReady()
	w.resumeDecisions()
	w.runFor(second)
}

func TestAWriteThatADecisionHasMissedAfterAStartFromCopiesIsRefused(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		retried := w.seatOp(gateway.Set, []byte("100"))
		w.startFromCopies(w.machines)
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "1")
		w.runFor(second)
		for _, region := range w.regions {
			w.expectError(w.attempt(region[0], retried), gateway.ErrBadID)
		}
		w.expectSeat("1")
	})
}

// The heir's deciders read that home's release at different times, and only the later release tells of the start.
func TestAHoldOutlastsADeleteThoughAnEarlierHomeHasStartedFromCopies(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		earlier, heir := w.regions[0], w.regions[1]
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: string(seat), Region: 1})
		w.runFor(second)
		w.expectReply(heir[0], w.seatDecision("GETDEL"), "")
		w.startFromCopies(earlier)
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "cart", Region: 1})
		w.runFor(second)
		w.part(earlier, heir, 3*second)
		w.insist(earlier[0], w.seatOp(gateway.Del, nil))
		w.runFor(10 * ms)
		w.expectReply(heir[0], w.seatDecision("SET", "held", "NX"), "OK")
		for i, m := range heir {
			w.pauseFor(m, 300*ms)
			w.expectReply(heir[(i+1)%3], w.seatDecision("GET"), "held")
			w.runFor(500 * ms)
		}
		w.runFor(3 * second)
		w.expectReply(heir[0], w.seatDecision("SET", "again", "NX"), "")
		w.expectSeat("held")
	})
}
