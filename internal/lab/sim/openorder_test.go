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

func TestASetFromAnotherRegionLeavesALaterHold(t *testing.T) {
	expectFailure(t, "a blind write that a decision missed", "wrong value", Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.across(func(home, far *machine) {
			w.insist(far, w.seatOp(gateway.Set, []byte("blind")))
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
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

func TestAWriteBelowAnOverruledMessageIsNotLost(t *testing.T) {
	expectFailure(t, "a write that arrives after a mend", "wrong value", Chaos, []int{3, 3}, asItIs, func(w *world) {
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

func TestAMessageAboveASetThatCrossedTooLeavesALaterHold(t *testing.T) {
	expectFailure(t, "a message above an ordinary write", "wrong value", Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.across(func(home, far *machine) {
			w.insist(far, w.seatOp(gateway.Set, []byte("set")))
			w.runFor(ms)
			w.insist(far, asStep(blindWrites["a delete"], w.stampAt(far), 0))
			w.runFor(10 * ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
		w.expectSeat("held")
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

// The home takes its time from the other region's word, and so starts a trip behind.
func TestAHoldOutlastsAnEarlierDeleteJustAfterItsHomeHasRestarted(t *testing.T) {
	farApart := func(p *plan) { p.wan[0][1], p.wan[1][0] = 60*ms, 60*ms }
	expectFailure(t, "a home whose clock lags", "wrong value", Chaos, []int{3, 3}, farApart, func(w *world) {
		home := w.regions[0]
		w.runFor(second)
		for _, m := range home {
			m.stopAsPlanned()
		}
		startAll(home)
		w.awaitReady()
		w.insist(w.regions[1][0], w.seatOp(gateway.Del, nil))
		w.runFor(5 * ms)
		w.expectReply(home[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestAMessagesHoldOutlastsADeleteFromAfterItsStamp(t *testing.T) {
	expectFailure(t, "a hold with a message's ID", "wrong value", Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			w.runFor(10 * ms)
			w.insist(far, w.seatOp(gateway.Del, nil))
			w.runFor(10 * ms)
			w.expectReply(home, asStep(w.seatDecision("SET", "held", "NX"), message, 0), "OK")
		})
		w.expectSeat("held")
	})
}
