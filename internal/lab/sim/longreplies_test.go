package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func longValue(n int) string { return fmt.Sprint(n, strings.Repeat("v", 100_000)) }

func TestReceiptsOfOneValueShareItsReply(t *testing.T) {
	direct(t, Chaos, []int{3}, littleMemory, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		for range 300 {
			w.expectReply(m, w.seatDecision("SET", "other", "NX", "GET"), longValue(0))
			w.insist(m, gateway.Op{Kind: gateway.Expire, Keys: [][]byte{seat}, Plain: true, TTL: 100 * second})
			w.runFor(5 * ms)
		}
		w.runFor(second)
		if used := m.node.Status().MemoryBytes; used > w.memory/4 {
			w.failf("one value and its receipts take %d bytes", used)
		}
	})
}

func TestAReceiptThatSharesAReplyGivesItForAsLongAsItsIDIsGood(t *testing.T) {
	const grace = 8 * second
	direct(t, Chaos, []int{3, 3}, graceOf(grace), func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		w.expectReply(m, w.seatDecision("GETEX"), longValue(0))
		w.runFor(grace/2 - 100*ms)
		last := w.seatDecision("GETSET", "short")
		w.expectReply(m, last, longValue(0))
		asked := w.now
		w.crashFor(m, 100*ms)
		w.expectReply(w.machines[1], last, longValue(0))
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "seat", Region: 1})
		w.runFor(asked + grace - 200*ms - w.now)
		w.expectReply(w.regions[1][0], last, longValue(0))
	})
}

func TestLongRepliesLeaveRoomForOtherCallers(t *testing.T) {
	const grace stamp.Time = 8 * second
	direct(t, Chaos, []int{3}, func(p *plan) { littleMemory(p); p.tuning.Grace = grace }, func(w *world) {
		m, made := w.machines[0], 0
		w.squeezed = true
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		for ; ; made++ {
			err := w.attempt(m, w.seatDecision("GETSET", longValue(made+1))).Err
			if errors.Is(err, gateway.ErrBusy) {
				break
			} else if err != nil {
				w.failf("call %d got %v", made, err)
			}
			w.runFor(5 * ms)
		}
		if made < 100 {
			w.failf("only %d long replies were kept", made)
		}
		w.squeezed = false
		w.set(m, 0, newSession())
		w.expectReply(m, w.seatDecision("DELIFEQ", longValue(made)), "1")
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		w.runFor(2 * grace)
		w.expectReply(m, w.seatDecision("GETDEL"), longValue(0))
	})
}
