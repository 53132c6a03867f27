package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// No node knows of the later history, and nobody says --restored.
func TestDecisionsHaltOnceAWholeClusterIsPutBackFromCopies(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, homed(asItIs), func(w *world) {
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

// forMovedDirectories runs a story with each way to stop machines and copy their files. Without a proof that those
// are whole, the start counts as a loss that hides nothing.
func forMovedDirectories(t *testing.T, story func(w *world, move func([]*machine))) {
	for name, proved := range map[string]bool{"whole": true, "unproved": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, crossing(asItIs), func(w *world) {
				story(w, func(machines []*machine) {
					w.runFor(2 * second)
					stopAll(machines)
					markCopied(machines)
					for _, m := range machines {
						m.disk.whole = proved
					}
					startAll(machines)
				})
			})
		})
	}
}

func TestAPollAfterAStartFromCopiesLeavesAMessagesWrite(t *testing.T) {
	forMovedDirectories(t, func(w *world, move func([]*machine)) {
		m := w.machines[0]
		w.insist(m, w.seatOp(gateway.Del, nil))
		message := w.stampAt(m)
		move(w.machines)
		w.resumeOnceReady()
		for range 3 {
			w.expectReply(m, w.seatDecision("GETDEL"), "")
		}
		w.insist(m, asStep(w.seatOp(gateway.Set, []byte("answer")), message, 0))
		w.expectSeat("answer")
		w.expectReply(m, w.seatDecision("GETDEL"), "answer")
		w.expectSeat("")
	})
}

func (w *world) resumeOnceReady() {
	w.awaitReady()
	w.runFor(second)
	w.resumeDecisions()
	w.runFor(second)
}

func TestAWriteThatADecisionHasMissedAfterAStartFromCopiesIsRefused(t *testing.T) {
	forMovedDirectories(t, func(w *world, move func([]*machine)) {
		retried := w.seatOp(gateway.Set, []byte("100"))
		move(w.machines)
		w.resumeOnceReady()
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
	forMovedDirectories(t, func(w *world, move func([]*machine)) {
		earlier, heir := w.regions[0], w.regions[1]
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: string(seat), Region: 1})
		w.runFor(second)
		w.expectReply(heir[0], w.seatDecision("GETDEL"), "")
		move(earlier)
		w.resumeOnceReady()
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "cart", Region: 1})
		w.runFor(second)
		w.part(earlier, heir, 3*second)
		if del := w.attempt(earlier[0], w.seatOp(gateway.Del, nil)); !del.Refused() {
			w.failf("a delete outside the home got %v", del.Err)
		}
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

func TestAHoldOutlastsAnEarlierDeleteThatArrivesAfterAStartFromCopies(t *testing.T) {
	forMovedDirectories(t, func(w *world, move func([]*machine)) {
		home, far := w.regions[0], w.regions[1]
		w.runFor(second)
		mend := w.cutBetween(home, far)
		w.insist(far[0], w.seatOp(gateway.Del, nil))
		w.runFor(10 * ms)
		w.expectReply(home[0], w.seatDecision("SET", "held", "NX"), "OK")
		move(home)
		mend()
		w.awaitReady()
		w.runFor(3 * second)
		if home[0].node.Status().Scopes.HaltedAt == 0 {
			w.failf("not halted")
		}
		w.expectSeat("held")
		w.resumeDecisions()
		w.runFor(second)
		w.expectReply(home[0], w.seatDecision("SET", "again", "NX"), "")
	})
}

func TestAMendAfterAStartFromCopiesBuriesNoLaterMessage(t *testing.T) {
	forMovedDirectories(t, func(w *world, move func([]*machine)) {
		home, far := w.regions[0], w.regions[1]
		w.runFor(second)
		mend := w.cutBetween(home, far)
		w.insist(far[0], w.seatOp(gateway.Del, nil))
		w.runFor(10 * ms)
		w.expectReply(home[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.runFor(10 * ms)
		message := w.stampAt(home[0])
		move(home)
		mend()
		w.awaitReady()
		w.runFor(3 * second)
		w.expectSeat("held")
		w.insist(home[0], asStep(w.seatOp(gateway.Set, []byte("sold")), message, 0))
		w.expectSeat("sold")
	})
}
