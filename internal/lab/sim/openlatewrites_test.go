package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories of writes that arrive late show bugs that are still open; see open_test.go.

func TestASetThatWaitedInAStallIsNotRefused(t *testing.T) {
	for name, c := range map[string]struct {
		lead  stamp.Time
		other node.Op
	}{
		"after an ID from a fast clock": {100 * ms, node.Op{Kind: node.Set, Plain: true}},
		"for a change of TTL":           {0, node.Op{Kind: node.Expire, Plain: true, TTL: hour}},
	} {
		t.Run(name, func(t *testing.T) {
			expectFailure(t, "a plain write in a stall", "the set gave TRYAGAIN", Chaos, []int{3}, asItIs, func(w *world) {
				stalled, m := w.machines[0], w.machines[1]
				w.runFor(4 * second)
				w.must(m, "fare", node.Op{Kind: node.Set, ID: stamp.Version{Time: m.present() + c.lead, Rand: 1}})
				stalled.pause()
				arrived := stalled.mono()
				w.runFor(20 * ms)
				w.must(m, "fare", c.other)
				w.runFor(20 * ms)
				stalled.resume()
				if err := w.do(stalled, "fare", node.Op{Kind: node.Set, Plain: true, ArrivedBy: arrived}).Err; err != nil {
					w.failf("the set gave %v", err)
				}
			})
		})
	}
}
