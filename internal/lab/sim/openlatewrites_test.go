package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories of writes that arrive late show bugs that are still open; see open_test.go.

func TestASetThatWaitedInAStallIsNotRefused(t *testing.T) {
	for name, c := range map[string]struct {
		lead  stamp.Time
		other gateway.Op
	}{
		"after an ID from a fast clock": {100 * ms, gateway.Op{Kind: gateway.Set, Plain: true}},
		"for a change of TTL":           {0, gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour}},
	} {
		t.Run(name, func(t *testing.T) {
			expectFailure(t, "a plain write in a stall", "the set gave TRYAGAIN", Chaos, []int{3}, asItIs, func(w *world) {
				stalled, m := w.machines[0], w.machines[1]
				w.runFor(4 * second)
				w.must(m, "fare", gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: m.present() + c.lead, Rand: 1}})
				stalled.pause()
				arrived := stalled.mono()
				w.runFor(20 * ms)
				w.must(m, "fare", c.other)
				w.runFor(20 * ms)
				stalled.resume()
				if err := w.do(stalled, "fare", gateway.Op{Kind: gateway.Set, Plain: true, Place: gateway.Place{ArrivedBy: arrived}}).Err; err != nil {
					w.failf("the set gave %v", err)
				}
			})
		})
	}
}
