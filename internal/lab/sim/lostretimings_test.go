package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (w *world) expectSeatUntil(value string, deadline stamp.Time) {
	w.runFor(convergeWithin)
	for _, m := range w.machines {
		if got := w.insist(m, gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0]; string(got.Value) != value || got.Expires != deadline {
			w.failf("%v has %q until %d, not %q until %d", m, got.Value, got.Expires, value, deadline)
		}
	}
}

// retimeAround changes the seat's TTL as a transaction does, and returns the deadline. Something happens after its read.
func (w *world) retimeAround(m *machine, meanwhile func()) stamp.Time {
	deadline := w.now + w.offset + hour
	read := w.insist(m, gateway.Op{Plain: true, Outlines: true, Keys: [][]byte{seat}})
	change, _ := read.Results[0].Retimed(seat, 0, deadline)
	meanwhile()
	w.insist(m, gateway.Op{Kind: gateway.Atomic, Plain: true, Token: read.Token, Changes: []gateway.Change{change}})
	return deadline
}

// The result's version is as old as the value's, but nothing has deleted that.
func TestAnAtomicChangeOfTTLHoldsForAResultOfAnOldValue(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
		m := w.machines[0]
		w.insist(m, w.seatOp(gateway.Set, []byte("10")))
		w.runFor(3 * second)
		w.expectSeatUntil("11", w.retimeAround(m, func() {
			w.expectReply(m, w.seatDecision("INCR"), "11")
			w.runFor(200 * ms)
		}))
	})
}

func TestAnAtomicChangeOfTTLHoldsForATwin(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(3 * second)
		mend := w.isolateRegion(1)
		w.loadRow(near, string(seat), "399")
		w.runFor(100 * ms)
		w.loadRow(far, string(seat), "399")
		w.expectSeatUntil("399", w.retimeAround(near, func() {
			mend()
			w.runFor(500 * ms)
		}))
	})
}

// The result has settled by the time that the change reaches a replica.
func TestAChangeOfTTLFromASlowNodeHoldsForAResult(t *testing.T) {
	direct(t, Chaos, []int{4}, func(p *plan) { p.tuning.WriteWait = 300 * ms }, func(w *world) {
		entry, holder := w.outsider(), w.machine(w.groups(0)[0][0].Holder.Node)
		w.insist(holder, w.seatOp(gateway.Set, []byte("10")))
		w.runFor(second)
		var expired *gateway.Op
		op := gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, Deadline: (w.now + w.offset + hour) / ms * ms}
		w.sendErrand(&errand{what: "expire", op: op, judge: func(*gateway.Op) {}}, entry, 0, func(op *gateway.Op) { expired = op })
		w.runFor(2 * w.lan) // its read has left
		w.sendErrand(&errand{what: "count", op: w.seatDecision("INCR"), judge: func(*gateway.Op) {}}, holder, ms, func(*gateway.Op) {})
		for end := w.now + 120*ms; w.now < end; w.runFor(ms) {
			for _, p := range pipesBetween([]*machine{entry}, w.machines) {
				p.lag = max(end-w.now-ms, 0)
			}
		}
		w.stepUntil("its answer", func() bool { return expired != nil })
		if expired.Err != nil || !expired.Results[0].Found {
			w.failf("the change found no value, or gave %v", expired.Err)
		}
		w.expectSeatUntil("11", op.Deadline)
	})
}
