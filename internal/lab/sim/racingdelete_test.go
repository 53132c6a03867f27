package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Deletes, and at times a GETDEL, race a set that lies above them all. If that set stays, one of them has taken the value before it.
func TestHomesCountAValueOnceThatASetReplaces(t *testing.T) {
	for name, pauses := range map[string]bool{"one decider": false, "a paused one": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				for range 150 {
					w.insist(w.machines[0], w.seatOp(gateway.Set, []byte("old")))
					first, lan := w.deciders()[0], w.lan
					calls, takers := 0, 0
					answered := func(op *gateway.Op) {
						if calls--; op.Err != nil {
							w.failf("a call gave %v", op.Err)
						} else if op.Kind == gateway.Del && op.Results[0].Found || op.Kind == gateway.Decide && keycmd.Reply(op.Results[0].Value).Value().Text != nil {
							takers++
						}
					}
					soon := func(send func(*machine)) {
						if m := pick(w.dice, w.machines...); m != first || !pauses {
							calls++
							w.after(w.between(0, 6*lan), func() { send(m) })
						}
					}
					submit := func(op gateway.Op) {
						op.Done = answered
						soon(func(m *machine) { m.submit(&op) })
					}
					if w.percent(50) {
						submit(w.seatDecision("GETDEL"))
					}
					for range 3 {
						soon(func(m *machine) { w.plainDelete(m, answered) })
					}
					tried, set := calls, w.seatOp(gateway.Set, []byte("new"))
					set.ID.Time += 20 * ms
					w.highest += 20 * ms
					submit(set)
					if pauses {
						w.after(w.between(0, 6*lan), func() { w.pauseFor(first, 50*ms) })
					}
					w.stepUntil("the answers", func() bool { return calls == 0 })
					w.runFor(100 * ms)
					left := w.insist(w.machines[0], gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0]
					if string(left.Value) == "new" && takers != min(tried, 1) {
						w.failf("%d of %d calls took the value that the set replaced", takers, tried)
					}
				}
			})
		})
	}
}

// The delete has waited in a stall, in which its key was set. So it yields, until the key is written again.
func TestHomesCountADeleteThatHasYielded(t *testing.T) {
	del, set := gateway.Op{Kind: gateway.Del, Plain: true}, gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte("new")}
	for name, later := range map[string][]gateway.Op{"a set": {set}, "a delete": {del}, "both": {del, set}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				stalled, other := w.outsider(), w.deciders()[0]
				w.runFor(4 * second)
				takers := 0
				write := func(op gateway.Op) {
					if op.Keys = [][]byte{seat}; w.insist(other, op).Results[0].Found && op.Kind == gateway.Del {
						takers++
					}
				}
				await := w.stallWith(stalled, gateway.Op{Kind: gateway.Del, Plain: true, Keys: [][]byte{seat}})
				write(set)
				w.runFor(50 * ms)
				for _, op := range later {
					write(op)
				}
				if deleted := await(); deleted.Err != nil || !deleted.Yielded() {
					w.failf("the delete gave %v, and yielded: %t", deleted.Err, deleted.Yielded())
				} else if deleted.Results[0].Found {
					takers++
				}
				if takers != 1 {
					w.failf("%d deletes counted the value", takers)
				}
			})
		})
	}
}
