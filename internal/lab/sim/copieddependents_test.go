package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
)

// Each holder of the dependent write is rebuilt in turn, so all have it only as a settled record.
// The group of the write that it depends on is then restored from before that.
func TestAWriteThatCameWithACopyCountsAsADependent(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				spared, doomed := w.machines[:3], w.machines[3:]
				s := w.setSoon(doomed[0], doomedKey).session
				w.runFor(second)
				backUp(doomed)
				w.runFor(second)
				w.set(spared[0], sparedKey, w.set(doomed[0], doomedKey, s))
				for i, m := range spared {
					w.runFor(2 * second)
					restore(spared[i : i+1])
					m.start()
					w.awaitReady()
				}
				if restarts {
					w.restartInFull()
				}
				w.runFor(second)
				restore(doomed)
				markCopied(doomed)
				w.restartDamaged(doomed)
				w.runFor(2 * verdictWithin)
				w.shows(w.follow(spared[0]), oracle.Miss)
			})
		})
	}
}
