package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// The row's stamp is just before the set's, as a later row's is if its region's clock has fallen behind.
func TestLateInACutNoClockPutsASetAfterAnotherRegionsRow(t *testing.T) {
	expectFailure(t, "clocks that drift in a cut", "the set is trusted", Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = 8 * second }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(2 * second)
		mend := w.isolateRegion(1)
		w.runFor(5 * second)
		loaded := w.loadRow(far, "price", "399")
		w.runFor(5 * ms)
		w.must(near, "price", node.Op{Kind: node.Set, Value: []byte("480")})
		mend()
		w.runFor(2 * second)
		if w.must(far, "price", node.Op{Kind: node.Get, ReadsThrough: true, Token: loaded.Token}).Results[0].Found {
			w.failf("the set is trusted")
		}
	})
}
