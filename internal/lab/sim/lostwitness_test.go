package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// restorePair puts two disks back to just before a write of the fare, and leaves all three nodes down.
func (w *world) restorePair(history stamp.Time) (pair []*machine, third *machine, wrote *call) {
	third, pair = w.machines[0], w.machines[1:3]
	w.setSoon(pair[0], fare)
	w.runFor(second)
	backUp(pair)
	w.runFor(history)
	wrote = w.setSoon(pair[0], fare)
	third.stop(ms)
	w.restoreWhole(pair)
	return pair, third, wrote
}

func TestAThirdReplicaThatStartsEmptyLetsNoLostSessionReadAReplacedValue(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprintf("after the operator has ended the wait %t", late), func(t *testing.T) {
			direct(t, Disaster, []int{3}, syncingAlways, func(w *world) {
				pair, third, wrote := w.restorePair(50 * ms)
				restore([]*machine{third})
				w.runFor(second)
				if startAll(pair); late {
					w.endWait(pair[0])
				}
				third.start()
				w.awaitReady()
				w.runFor(verdictWithin)
				w.expectLostAt(w.machines, wrote)
				stopAll(w.machines)
				startAll(w.machines)
				w.runFor(verdictWithin)
				w.expectLostAt(w.machines, wrote)
			})
		})
	}
}

func TestARebootThatLosesOneDiskEndsNoSessionThatTheOthersRecorded(t *testing.T) {
	direct(t, Chaos, []int{3}, syncingAlways, func(w *world) {
		wrote := w.setSoon(w.machines[1], fare)
		rebootAll(w.machines)
		restore(w.machines[:1])
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		for _, m := range w.machines {
			w.shows(w.get(m, fare, wrote.session), wrote.write.number)
		}
	})
}

func TestAnotherGroupVouchesForNoLostSessionBesideAnEmptyThirdReplica(t *testing.T) {
	adjust := func(p *plan) { twoShards(p); syncingAlways(p) }
	expectFailure(t, "a lost history passes", "gave <nil>, not LOST", Disaster, []int{6}, adjust, func(w *world) {
		pair, third, wrote := w.restorePair(50 * ms)
		restore([]*machine{third})
		w.runFor(second)
		startAll(w.machines[:3])
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expectLostAt(pair, wrote)
	})
}
