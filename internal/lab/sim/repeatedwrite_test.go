package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The third replica acknowledges a second delivery, since it has stored the first. The one that logged
// that never hears so, and is then left with a peer that must copy before it can take any entry.
func TestAPlainReadSeesAWriteThatOnlyARedeliveryAcknowledged(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.tuning.LogBytes = 1 }, func(w *world) {
		logger, behind, holder := w.machines[:1], w.machines[1:2], w.machines[2:]
		mendBehind := w.cutBetween(behind, w.machines)
		w.writeAll(logger[0])
		w.runFor(3 * second)

		op := gateway.Op{Kind: gateway.Set}
		handler := newSession()
		handler.handling = w.newMessage(new(newSession()))
		op.SetStep(handler.handling.stamp, 0)
		first := w.issue(op, fare, logger[0], handler, nil)
		again := *first
		first.then, again.m = func(*call) {}, holder[0]
		w.send(first, 0)
		for until := w.now + second; w.now < until && !first.op.MayHaveWritten(); {
			w.runFor(10)
		}

		mendHolder := pipesBetween(logger, holder)[0].cut()
		w.after(3*ms, func() {
			w.cutPipes(5*second, pipesBetween(holder, w.machines)...)
			mendHolder()
		})
		w.expect(nil, w.ask(&again))

		mendBehind()
		for range 1000 {
			read := plainRead(logger[0], fare)
			read.then = func(*call) {}
			w.send(read, 0)
			w.runFor(ms)
		}
		w.shows(w.ask(plainRead(logger[0], fare)), first.write.number)
	})
}
