package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// These stories of lost power and old disks show bugs that are still open; see expectFailure.

// One group stops before the other, whose last write may so depend on a lost one.
func TestALossOfPowerEmptiesNoShardInAnotherRegion(t *testing.T) {
	expectFailure(t, "a loss of power", "got w[-1], not", Disaster, []int{3, 6}, twoShards, func(w *world) {
		spared, dark := w.machines[0], w.darkRegion()
		_, wrote := w.writeAll(spared)
		w.runFor(second)
		for _, m := range dark[:3] {
			m.cutPower(0)
		}
		w.runFor(second)
		w.set(dark[3], 1, w.set(dark[3], 1, newSession()))
		w.runFor(100 * ms)
		w.cutRegionsPower(nil)
		startAll(dark)
		w.runFor(8 * second)
		w.expectState(dark[0], replica.AwaitsOperator)
		w.control.away = false
		w.awaitReady()
		w.runFor(2 * second)
		w.shows(w.get(spared, 0, newSession()), wrote[0])
	})
}

// To the pair, this looks like a loss of power at the moment of the backup.
func TestTwoOldDisksShowNoReplacedValueWhileTheThirdIsAway(t *testing.T) {
	expectFailure(t, "restored disks", "the replaced value", Disaster, []int{3}, syncingAlways, func(w *world) {
		pair := w.machines[:2]
		replaced := w.setSoon(pair[0], fare).write.number
		w.runFor(second)
		backUp(pair)
		w.runFor(5 * second)
		w.setSoon(pair[0], fare)
		w.runFor(second)
		defer w.cutBetween(pair, w.machines[2:])()
		w.restoreWhole(pair)
		startAll(pair)
		w.runFor(8 * second)
		if read := w.get(pair[0], fare, newSession()); read.op.Err == nil && read.got[0] == replaced {
			w.failf("a read gave the replaced value")
		}
	})
}
