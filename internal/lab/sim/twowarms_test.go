package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The second region fills before it has heard of the first one's fill, or of the new TTL. Whichever fill wins takes that.
func TestAKeyThatTwoRegionsWarmIsNoMissForATTLGivenInBetween(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		mend, deadlines := w.isolateRegion(1), map[string]stamp.Time{}
		for first, key := range []string{"fare", "tax"} {
			near, far := w.regions[first][0], w.regions[1-first][0]
			w.loadRow(near, key, "399")
			deadlines[key] = near.clock() + hour
			w.must(near, key, gateway.Op{Kind: gateway.Expire, Plain: true, Deadline: deadlines[key]})
			w.loadRow(far, key, "399")
		}
		mend()
		w.runFor(2 * second)
		for _, key := range []string{"fare", "tax"} {
			for _, m := range w.machines {
				if got := w.must(m, key, gateway.Op{Kind: gateway.Get, Plain: true}).Results[0]; string(got.Value) != "399" || got.Expires != deadlines[key] {
					w.failf("%v has %q until %d, not 399 until %d", m, got.Value, got.Expires, deadlines[key])
				}
			}
		}
	})
}
