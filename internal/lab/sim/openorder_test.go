package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories of the order of a key's writes show bugs that are still open; see open_test.go.

func TestAWriteThatCommitsAfterACutLeavesALaterHold(t *testing.T) {
	expectFailure(t, "a write that commits late", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.part(order[2:], order[:2], 600*ms)
		w.expectError(w.attempt(order[2], w.seatOp(gateway.Del, nil)), gateway.ErrTryAgain)
		w.expectReply(order[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestAHolderReadsItsHoldWhereAMessageHasCrossedIt(t *testing.T) {
	expectFailure(t, "a message that crosses a decision", "the holder read", Chaos, []int{3, 3}, asItIs, func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		message := w.stampAt(home)
		held := w.insist(home, sentAfter(w.seatDecision("SET", "held", "NX"), message))
		w.insist(far, asStep(blindWrites["a delete"], message, 0))
		for range 30 {
			if got := w.insist(far, sentAfter(gateway.Op{Keys: [][]byte{seat}}, held)).Results[0]; !got.Found {
				w.failf("the holder read a miss")
			}
			w.runFor(ms)
		}
	})
}

func TestAKeyThatALeadingTokenSawExpireStaysGone(t *testing.T) {
	expectFailure(t, "an expired key comes back", "came back", Chaos, []int{3}, asItIs, func(w *world) {
		m, read := w.machines[0], gateway.Op{Keys: [][]byte{seat}}
		set, early := w.seatOp(gateway.Set, []byte("ada")), w.seatOp(gateway.Set, nil)
		set.TTL, early.Keys, early.ID.Time = 150*ms, [][]byte{[]byte("other")}, early.ID.Time+200*ms
		w.highest = early.ID.Time
		early.Token = w.insist(m, set).Token
		first := w.insist(m, sentAfter(read, w.insist(m, early)))
		w.insist(m, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: read.Keys, TTL: hour})
		w.runFor(100 * ms)
		if !first.Results[0].Found && w.insist(m, sentAfter(read, first)).Results[0].Found {
			w.failf("the key came back")
		}
	})
}

func TestAMessageLosesToADecisionThatFoundWhatItWanted(t *testing.T) {
	expectFailure(t, "a decision with no date", "wrong reply", Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SADD", "ada"), "1")
		w.runFor(10 * ms)
		message := w.stampAt(m)
		w.expectReply(m, sentAfter(w.seatDecision("SADD", "ada"), message), "0")
		w.attempt(m, asStep(blindWrites["a delete"], message, 0))
		w.expectReply(m, w.seatDecision("SCARD"), "1")
	})
}

func TestAMessageLosesToADecidedDeleteOfAnAbsentKey(t *testing.T) {
	expectFailure(t, "a delete with no date", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		message := w.stampAt(m)
		w.expectReply(m, sentAfter(w.seatDecision("DEL"), message), "0")
		w.attempt(m, asStep(blindWrites["a set"], message, 0))
		w.expectSeat("")
	})
}

func TestAWriteThatTheNetworkDelayedLeavesALaterIncrement(t *testing.T) {
	expectFailure(t, "a delayed write with an ID", "wrong value", Chaos, []int{3}, asItIs, func(w *world) {
		m, delayed := w.machines[0], w.seatOp(gateway.Del, nil)
		w.runFor(second)
		w.expectReply(m, w.seatDecision("INCR"), "1")
		w.attempt(m, delayed)
		w.expectSeat("1")
	})
}
