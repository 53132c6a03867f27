package sim

import (
	"fmt"
	"testing"
)

// One disk ends early. For some gaps it has served since the last purge, but has no record of that. The
// founder then leaves the old values out of its copy, which takes several windows.
func TestAGroupWithManyOldValuesOutlastsALossOfPowerToTwo(t *testing.T) {
	for gap := 800 * ms; gap <= 2400*ms; gap += 200 * ms {
		t.Run(fmt.Sprint(gap.Duration()), func(t *testing.T) {
			direct(t, Disaster, []int{3}, func(p *plan) { shortGrace(p); p.tuning.CopyBytes = 1000 }, func(w *world) {
				_, wrote := w.writeOldValues()
				w.runFor(w.between(0, second))
				w.machines[1].beginSync() // its last
				w.runFor(gap)
				w.machines[1].cutPower(0)
				w.cutPowerTo(w.machines[1:])
				startAll(w.machines[1:])
				w.expectNothingDropped(wrote)
			})
		})
	}
}
