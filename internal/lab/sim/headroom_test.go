package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// flood keeps so many Ops in flight at m, while each node in turn is held up. No node
// may pass its limit. It returns how many Ops succeeded, and how many did not.
func (w *world) flood(m *machine, inFlight int, next func(i int) gateway.Op) (done, refused int) {
	sent := 0
	for _, paused := range w.machines[1:] {
		w.after(200*ms, func() { w.pauseFor(paused, 200*ms) })
		w.watchMemory(600*ms, func() {
			m.enter()
			for range inFlight - (sent - done - refused) {
				op := next(sent)
				op.Done = func(op *gateway.Op) {
					if op.Err == nil {
						done++
					} else {
						refused++
					}
				}
				sent++
				m.node.Submit(&op)
			}
			m.leave()
		})
	}
	return done, refused
}

func numberedKey(i int) [][]byte { return [][]byte{fmt.Appendf(nil, "flood:%d", i)} }

// A change of TTL adds nothing to stored data, but its entry repeats the value.
func TestChangesOfTTLStayWithinTheLimit(t *testing.T) {
	direct(t, Chaos, []int{3}, littleMemory, func(w *world) {
		const keys = 120
		m, value := w.machines[0], make([]byte, 256<<10)
		for i := range keys {
			m.enter()
			m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: numberedKey(i), Value: value, Done: func(*gateway.Op) {}})
			m.leave()
			w.runFor(10 * ms)
		}
		w.runFor(200 * ms)
		done, _ := w.flood(m, 16, func(i int) gateway.Op {
			return gateway.Op{Kind: gateway.Expire, Keys: numberedKey(i % keys), TTL: 1000 * stamp.Second}
		})
		if done < keys {
			w.failf("only %d changes were made", done)
		}
	})
}

func TestAFloodOnNodesThatEvictIsSlowedButNotRefused(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { littleMemory(p); p.evict = true }, func(w *world) {
		value := make([]byte, 60<<10)
		done, refused := w.flood(w.machines[0], 32, func(i int) gateway.Op {
			return gateway.Op{Kind: gateway.Set, Keys: numberedKey(i), Value: value}
		})
		if refused > 0 || int64(done*len(value)) < w.memory {
			w.failf("%d writes were made, and %d refused", done, refused)
		}
	})
}
