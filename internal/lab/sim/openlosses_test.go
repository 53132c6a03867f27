package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These stories show what is still open after several faults or restored disks; see open_test.go.

func TestALossOfPowerToAWholeGroupTakesNoWrite(t *testing.T) {
	expectFailure(t, "a loss of power", "got w[-1], not", Disaster, []int{3}, asItIs, func(w *world) {
		for _, m := range w.machines {
			m.beginSync()
		}
		w.runFor(100 * ms)
		w.set(w.machines[0], fare, newSession())
		w.cutRegionsPower(nil)
		startAll(w.machines)
		w.awaitReady()
		w.shows(w.get(w.machines[0], fare, newSession()), w.lastWrite())
	})
}

// Nobody knows the decision, and either value may be the wrong one.
func TestALostDecisionErasesNoOtherKey(t *testing.T) {
	expectFailure(t, "a loss of power", "got w[-1], not", Disaster, []int{7}, twoShards, func(w *world) {
		w.runFor(second)
		entry, deciding := w.machines[6], w.machines[:3]
		_, wrote := w.writeAll(entry)
		w.send(w.issueOf(node.Op{Kind: node.Atomic, ID: w.idAt(0)}, entry, newSession()), 0)
		w.runFor(6 * w.lan) // its marks are stored, and its record is not
		entry.stop(ms)
		entry.start()
		w.giveUpAndRecover(0, deciding)
		w.runFor(verdictWithin)
		w.shows(w.get(w.machines[3], 1, newSession()), wrote[1])
	})
}

// The other group's later disks vouch for the time of the write.
func TestSnapshotsOfDifferentMomentsShowNoReplacedValue(t *testing.T) {
	expectFailure(t, "restored disks", "not TRYAGAIN", Disaster, []int{6}, func(p *plan) { twoShards(p); syncingAlways(p) }, func(w *world) {
		w.setSoon(w.machines[0], fare)
		w.runFor(second)
		backUp(w.machines[:3])
		lost := w.setSoon(w.machines[0], fare)
		w.runFor(50 * ms)
		backUp(w.machines[3:])
		w.restoreWhole(w.machines)
		startAll(w.machines)
		w.awaitReady()
		w.expectRefusals(w.machines, lost)
	})
}

// It may be the retry of a write that a lost one replaced.
func TestALossBehindACutHidesNoWriteWithAnOldID(t *testing.T) {
	expectFailure(t, "a recovery behind a cut", "got w[-1], not", Disaster, []int{3, 3}, asItIs, func(w *world) {
		west := w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(0)
		id := stamp.Version{Time: west.clock(), Rand: 1}
		w.destroy(0, 0)
		w.runFor(8 * second)
		w.expectState(w.machines[0], replica.Active)
		w.expect(nil, w.ask(w.issue(node.Op{Kind: node.Set, ID: id}, fare, west, newSession(), nil)))
		mend()
		w.runFor(5 * second)
		w.shows(w.get(west, fare, newSession()), w.lastWrite())
	})
}

func TestARegionRebuiltOnSlowClocksKeepsItsWrites(t *testing.T) {
	expectFailure(t, "a recovery behind a cut", "got w[-1], not", Disaster, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.destroy(1, -8*hour)
		w.runFor(8 * second)
		w.setSoon(w.regions[1][0], fare)
		mend()
		w.runFor(8 * second)
		w.shows(w.get(w.machines[0], fare, newSession()), w.lastWrite())
	})
}

// So they look after every machine was suspended.
func TestWallClocksThatAreAllFastEndNoTTL(t *testing.T) {
	expectFailure(t, "fast clocks", "is off by", Chaos, []int{3}, asItIs, func(w *world) {
		stepClocks(w.machines, hour)
		w.runFor(2 * second)
		w.expectTime(0)
	})
}
