package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Its journals come up marked as copies; see wal.outlivedRelease.
func TestALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		other, doomed := w.machines[0], w.machines[3:]
		old := w.set(doomed[0], doomedKey, newSession())
		w.runFor(second)
		for _, m := range doomed {
			m.beginSync()
		}
		w.runFor(100 * ms)
		w.set(other, sparedKey, w.set(doomed[0], doomedKey, old))
		for _, m := range doomed {
			m.cutPower(0)
			m.asFirstRelease(func(*mvcc.Entry) {})
		}
		markCopied(doomed)
		w.restartDamaged(doomed)
		w.shows(w.follow(other), oracle.Miss)
	})
}
