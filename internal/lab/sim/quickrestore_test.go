package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// One replica misses a write. Of the two that have it, one is cut off, and the other
// is back at once on a copy of its disk from before the write.
func TestAQuickRestoreBesideAPartnerThatMissedAWrite(t *testing.T) {
	for _, down := range []stamp.Time{ms, 20 * ms, 60 * ms, 100 * ms, 200 * ms, 500 * ms} {
		t.Run(fmt.Sprint(down.Duration()), func(t *testing.T) {
			direct(t, Disaster, []int{3}, func(p *plan) { p.syncAlways = true }, func(w *world) {
				restored, partner, third := w.machines[:1], w.machines[1:2], w.machines[2:]
				old := w.setSoon(restored[0], fare)
				w.runFor(second + w.between(0, second))
				mend := w.cutBetween(partner, third)
				mendRestored := w.cutBetween(partner, restored)
				backUp(restored)
				wrote := w.ask(w.issue(node.Op{Kind: node.Set}, fare, restored[0], old.session, nil))
				w.expect(nil, wrote)
				mendThird := w.cutBetween(restored, third)
				w.restoreWhole(restored)
				markCopied(restored)
				w.runFor(down)
				startAll(restored)
				w.runFor(20 * ms)
				mendRestored()
				for end := w.now + 2*second; w.now < end; w.runFor(20 * ms) {
					if read := w.get(partner[0], fare, wrote.session); read.op.Err == nil && read.got[0] != wrote.write.number {
						w.failf("%v got the older w%v", read, read.got)
					}
				}
				later := w.setSoon(restored[0], hold)
				mend()
				mendThird()
				w.expectEverywhere(wrote, later)
			})
		})
	}
}
