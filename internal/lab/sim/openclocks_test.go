package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// These stories of wrong clocks show bugs that are still open; see expectFailure.

func TestABulkFillThroughARestartedNodeLosesToADeleteOverAMinuteBehind(t *testing.T) {
	expectFailure(t, "clocks over a minute apart", "the row of changed gave <nil>", Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
		near, far, mend := w.partClocks()
		stepClocks(slices.Concat(w.regions[:2]...), 90*second)
		if !w.runUntil(w.now+30*second, func() bool { return near.clock() > far.clock()+80*second }) {
			w.failf("cluster time did not leap again")
		}
		w.runFor(second)
		ticket := node.Ticket{At: near.clock()}
		w.runFor(100 * ms)
		w.must(far, "changed", node.Op{Kind: node.Del, Plain: true})
		mend()
		w.runFor(5 * second)
		w.crashFor(near, 100*ms)
		w.runFor(3 * second)
		w.expectOfRow(node.ErrStale, near, "changed", ticket)
	})
}
