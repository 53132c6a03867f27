package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// loseFirstReleasesPower loses a write that one on the other group depends on.
func (w *world) loseFirstReleasesPower() (other *machine, doomed []*machine) {
	other, doomed = w.machines[0], w.machines[3:]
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
	return other, doomed
}

// Its journals come up marked as copies; see wal.outlivedRelease.
func TestALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		other, doomed := w.loseFirstReleasesPower()
		markCopied(doomed)
		w.restartDamaged(doomed)
		w.shows(w.follow(other), oracle.Miss)
	})
}

// Files that have changed since the reboot get no such mark, and pass for those of a kill.
func TestFilesOfTheFirstReleaseThatMovedAfterALossOfPowerShowNoReplacedValue(t *testing.T) {
	expectFailure(t, "a loss of power under 4eca8de", "replaced: got w0", Disaster, []int{6}, twoShards, func(w *world) {
		other, doomed := w.loseFirstReleasesPower()
		w.restartDamaged(doomed)
		w.shows(w.follow(other), oracle.Miss)
	})
}
