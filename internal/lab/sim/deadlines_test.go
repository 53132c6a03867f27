package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Either round takes 60 ms, and a write may wait 88 ms for its replicas.
func TestAPlainWritesFirstRoundLeavesItsSecondTheWholeWait(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		for _, p := range pipesBetween(w.machines, w.machines) {
			w.after(0, func() { p.lag += 14 * ms })
			defer func() { p.lag -= 14 * ms }()
		}
		w.runFor(100 * ms)
		w.keys[0].deletes = true
		for _, kind := range []gateway.Kind{gateway.Set, gateway.Del} {
			w.expect(nil, w.ask(w.issue(gateway.Op{Kind: kind, Plain: true}, 0, w.machines[3], newSession(), nil)))
		}
	})
}
