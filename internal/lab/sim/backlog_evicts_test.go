package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Each change repeats the value, and waits on the heap for replicas that are held up.
func TestSlidingOneTTLEvictsNothingAndKeepsTheLimit(t *testing.T) {
	for _, c := range []struct {
		size  int
		evict bool
	}{{1 << 20, true}, {256 << 10, false}} {
		size := c.size
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, func(p *plan) { littleMemory(p); p.evict = c.evict }, func(w *world) {
				m := w.machines[0]
				for i := range int(w.memory) / 3 / size {
					m.enter()
					m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: numberedKey(i), Value: make([]byte, size), Done: func(*gateway.Op) {}})
					m.leave()
					w.runFor(50 * ms)
				}
				w.runFor(500 * ms)
				done, _ := w.flood(m, 16, func(int) gateway.Op {
					return gateway.Op{Kind: gateway.Expire, Keys: numberedKey(0), TTL: 1000 * stamp.Second}
				})
				for _, m := range w.machines {
					if evicted := m.node.Status().Counters.Evictions; evicted > 0 || done < 50 {
						w.failf("%v evicted %d keys during %d changes", m, evicted, done)
					}
				}
			})
		})
	}
}
