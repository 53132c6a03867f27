package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestABulkFillLosesToADeleteInARegionThatMissedALeap(t *testing.T) {
	for name, c := range map[string]struct {
		leap           stamp.Time
		changed, other error
	}{
		"a short leap":            {leap: 10 * second, changed: node.ErrStale},
		"one that ends the grace": {leap: hour, changed: node.ErrBadID, other: node.ErrBadID},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
				near, far := w.regions[0][0], w.regions[2][0]
				w.runFor(second)
				mend := w.isolateRegion(2)
				stepClocks(slices.Concat(w.regions[:2]...), c.leap)
				if !w.runUntil(w.now+30*second, func() bool { return near.clock() > far.clock()+c.leap/2 }) {
					w.failf("cluster time did not leap")
				}
				w.runFor(second)
				ticket := node.Ticket{At: near.clock()}
				w.runFor(100 * ms)
				if err := w.do(far, "changed", node.Op{Kind: node.Del, Plain: true}).Err; err != nil {
					w.failf("the delete gave %v", err)
				}
				mend()
				w.runFor(8 * second)
				w.expectOfRow(c.other, near, "other", ticket)
				w.expectOfRow(c.changed, near, "changed", ticket)
			})
		})
	}
}
