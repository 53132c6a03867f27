package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories of the order of a key's writes show bugs that are still open; see open_test.go.

func TestASetThatCommitsAfterACutLeavesALaterHold(t *testing.T) {
	expectFailure(t, "a write that commits late", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.part(order[2:], order[:2], 600*ms)
		w.expectError(w.attempt(order[2], w.seatOp(gateway.Set, []byte("blind"))), gateway.ErrTryAgain)
		w.expectReply(order[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestAResendThatTheNetworkDelayedLeavesALaterIncrement(t *testing.T) {
	expectFailure(t, "a delayed resend", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		m, del := w.machines[0], w.seatOp(gateway.Del, nil)
		w.runFor(200 * ms)
		w.expectReply(m, w.seatDecision("INCR"), "1")
		w.expectError(w.attempt(m, del), gateway.ErrResend)
		w.runFor(10 * second)
		w.expectReply(m, w.seatDecision("INCR"), "2")
		w.attempt(m, del)
		w.expectSeat("2")
	})
}

func TestADecisionThatWasGivenUpAndLandsAtOnceLeavesALaterOne(t *testing.T) {
	expectFailure(t, "a decision that lands within 100 ms", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		m, delayed := w.machines[0], w.seatDecision("GETSET", "given up")
		w.runFor(20 * ms)
		w.expectReply(m, w.seatDecision("GETSET", "later"), "")
		w.attempt(m, delayed)
		w.expectSeat("later")
	})
}

func TestAWriteBelowAnOverruledMessageIsNotLost(t *testing.T) {
	expectFailure(t, "a write that arrives after a mend", "wrong value", Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		var slow gateway.Op
		counted := w.insist(w.regions[0][0], w.seatDecision("INCR"))
		w.across(func(home, far *machine) {
			slow = sentAfter(w.seatOp(gateway.Set, []byte("slow")), counted)
			w.runFor(10 * ms)
			w.insist(far, asStep(blindWrites["a delete"], w.stampAt(far), 0))
			w.expectReply(home, w.seatDecision("INCR"), "2")
		})
		w.runFor(second)
		w.insist(w.regions[0][0], slow)
		w.expectSeat("slow")
	})
}
