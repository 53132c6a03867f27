package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A forged write to a scope claims a time in an outside region's outage. That region's first
// snapshots guess their own time, and reach the scope before its floor has moved on.
func TestAClaimedTimeHarmsNoFarSnapshot(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, overlookCuts, func(w *world) {
		near, far := w.regions[0][0], w.regions[1]
		w.propose(0, 1)
		w.awaitScopes()
		w.runFor(second)
		stopAll(far)
		w.runFor(500 * ms)
		claim := token.Token{Cluster: near.view.Cluster, Now: near.clock(), Visited: 3}
		claim.Cut[1] = claim.Now
		write := w.made(w.forgedCall(near, &claim, gateway.Set, 0))
		startAll(far)
		var readers []*call
		for range 1000 {
			c := &call{m: pick(w.dice, far...), keys: []int{0}, op: gateway.Op{Kind: gateway.View}, session: newSession()}
			readers = append(readers, c)
			w.send(c, 0)
			w.runFor(ms)
		}
		w.runFor(verdictWithin)
		for _, c := range readers {
			if c.op.Err == nil && c.got[0] == write.write.number {
				w.expect(nil, w.get(far[0], 1, c.session))
				return
			}
		}
		w.failf("nobody read the write")
	})
}
