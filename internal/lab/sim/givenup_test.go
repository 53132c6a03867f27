package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// dueIn gives a copy its deadline.
func (w *world) dueIn(lease stamp.Time, op gateway.Op) gateway.Op {
	op.Due = w.now + w.offset + lease
	return op
}

// having gives an Op the token of a session that has given up another.
func having(givenUp, op gateway.Op) gateway.Op {
	op.Token.Unanswered = token.Unanswered{}.Then(givenUp.Due)
	return op
}

// sendLater has a copy reach a node after a delay, with nobody waiting for it.
func (w *world) sendLater(m *machine, delay stamp.Time, op gateway.Op) {
	w.sendErrand(&errand{what: "call that is given up", op: op, judge: func(*gateway.Op) {}}, m, delay, func(*gateway.Op) {})
}

func TestDeadlinesKeepADecisionThatWasGivenUpFromALaterOne(t *testing.T) {
	for _, lands := range []stamp.Time{ms, 30 * ms, 49 * ms, 51 * ms, 70 * ms, second} {
		t.Run(lands.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				m, delayed := w.machines[0], w.dueIn(50*ms, w.seatDecision("GETSET", "given up"))
				w.sendLater(m, lands, delayed)
				w.insist(w.machines[1], having(delayed, w.seatDecision("GETSET", "later")))
				w.runFor(second)
				w.expectSeat("later")
			})
		})
	}
}

func TestDeadlinesKeepAResendThatTheNetworkDelayedFromALaterIncrement(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, del := w.machines[0], w.dueIn(2*second, w.seatOp(gateway.Del, nil))
		w.runFor(200 * ms)
		w.expectReply(m, w.seatDecision("INCR"), "1")
		w.expectError(w.attempt(m, del), gateway.ErrResend)
		del = w.dueIn(2*second, del)
		w.runFor(10 * second)
		w.expectReply(m, w.seatDecision("INCR"), "2")
		w.attempt(m, del)
		w.expectSeat("2")
	})
}

// The copy reaches its node in time, and is then held up on its way to every replica, for less than 100 ms.
func TestDeadlinesHoldAtTheReplica(t *testing.T) {
	writes := map[string]func(*world) gateway.Op{
		"a set":      func(w *world) gateway.Op { return w.seatOp(gateway.Set, []byte("given up")) },
		"a decision": func(w *world) gateway.Op { return w.seatDecision("GETSET", "given up") },
		"a set with a revision": func(w *world) gateway.Op {
			op := w.seatOp(gateway.Set, []byte("given up"))
			op.Revision = 1
			return op
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				w.runFor(second)
				entry, delayed := w.outsider(), w.dueIn(10*ms, write(w))
				w.cutPipes(60*ms, pipesBetween([]*machine{entry}, w.deciders())...)
				w.sendLater(entry, 0, delayed)
				w.expectReply(w.deciders()[0], having(delayed, w.seatDecision("SET", "held", "NX")), "OK")
				w.runFor(second)
				w.expectSeat("held")
			})
		})
	}
}

func TestDeadlinesRefuseNoCopyThatHasALaterOne(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, incr := w.machines[0], w.dueIn(50*ms, w.seatDecision("INCR"))
		w.expectReply(m, incr, "1")
		w.runFor(second)
		w.expectError(w.attempt(m, incr), gateway.ErrBadID)
		w.expectReply(m, w.dueIn(50*ms, incr), "1")
	})
}

func TestDeadlinesKeepNoReadWaitingAndStayInItsToken(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, delayed := w.machines[0], w.dueIn(second, w.seatDecision("GETSET", "given up"))
		read := w.attempt(m, having(delayed, gateway.Op{Keys: [][]byte{seat}}))
		if read.Err != nil || read.Token.Unanswered.Until != delayed.Due {
			w.failf("wrong answer: the read gave %v, with %+v", read.Err, read.Token.Unanswered)
		}
		w.runFor(second + 10*ms)
		read = w.attempt(m, gateway.Op{Keys: [][]byte{seat}, Token: read.Token})
		if read.Err != nil || read.Token.Unanswered.Count != 0 || read.Token.Now <= delayed.Due {
			w.failf("wrong answer: the later read gave %v, with %+v", read.Err, read.Token)
		}
	})
}
