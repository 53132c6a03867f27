package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The second region fills before it has heard of the first one's fill, or of the new TTL. That TTL
// is of the value that it found, so the key ends with either fill's deadline.
func TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.loadRow(near, "fare", "399")
		w.must(near, "fare", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		w.loadRow(far, "fare", "399")
		mend()
		w.runFor(2 * second)
		deadline := w.must(near, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Expires
		for _, m := range w.machines {
			if got := w.must(m, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0]; string(got.Value) != "399" || got.Expires != deadline {
				w.failf("%v has %q until %d, not 399 until %d", m, got.Value, got.Expires, deadline)
			}
		}
	})
}
