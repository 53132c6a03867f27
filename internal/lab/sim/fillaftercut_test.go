package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// The rows are read during a cut. Behind it one key is filled, and one is set.
func TestAFillFromBehindACutIsNoWriteToABulkFill(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.loadRow(far, "filled", "420")
		w.must(far, "written", node.Op{Kind: node.Set, Plain: true})
		w.runFor(second)
		ticket := node.Ticket{At: near.clock()}
		mend()
		w.runFor(second)
		w.expectOfRow(node.ErrStale, near, "written", ticket)
		w.expectOfRow(nil, near, "filled", ticket)
		if got := w.must(near, "filled", node.Op{Plain: true}).Results[0].Value; string(got) != "420" {
			w.failf("the fill has given way to %q", got)
		}
	})
}
