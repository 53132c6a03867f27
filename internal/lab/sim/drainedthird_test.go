package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// expectLostAt checks that the session which wrote the fare is refused at each of the machines.
func (w *world) expectLostAt(machines []*machine, wrote *call) {
	for _, m := range machines {
		w.expect(gateway.ErrLost, w.get(m, fare, wrote.session))
	}
}

func TestADrainedThirdReplicaThatReturnsLetsNoLostSessionReadAReplacedValue(t *testing.T) {
	for _, history := range []stamp.Time{50 * ms, second, 5 * second} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v of history, a further restart %t", history.Duration(), restarts), func(t *testing.T) {
				direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
					third, pair := w.machines[0], w.machines[1:3] // the spare is in the first zone
					w.setSoon(pair[0], fare)
					w.runFor(second)
					w.machines[3].stop(ms) // or it would see the pair outrun its backups
					backUp(pair)
					w.runFor(history)
					wrote := w.setSoon(pair[0], fare)
					w.runFor(history)
					third.stop(ms)
					w.restoreWhole(pair)
					startAll(w.machines[1:])
					w.endWait(pair[0])
					later := w.setSoon(pair[0], hold)
					w.drain(third)
					w.runFor(recoverWithin)
					w.expectReplaced(third)
					if restarts {
						stopAll(w.machines[1:])
						startAll(w.machines[1:])
						w.runFor(3 * second)
					}
					w.expectLostAt(w.machines[1:], wrote)
					third.start()
					w.runFor(3 * second)
					w.expectLostAt(w.machines, wrote)
					w.shows(w.get(pair[0], hold, later.session), later.write.number)
				})
			})
		}
	}
}

func TestAThirdReplicaThatWasBeingMovedLetsNoLostSessionReadAReplacedValue(t *testing.T) {
	direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
		third, pair := w.machines[0], w.machines[1:3]
		w.setSoon(pair[0], fare)
		w.runFor(second)
		w.machines[3].stop(ms)
		backUp(pair)
		w.runFor(second)
		wrote := w.setSoon(pair[0], fare)
		third.stop(ms)
		w.restoreWhole(pair)
		w.machines[3].start()
		claim := topology.Claim{Node: w.machines[3].id, Grant: 2}
		w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = claim })
		startAll(pair)
		w.endWait(pair[0])
		w.runFor(recoverWithin)
		w.expectReplaced(third)
		stopAll(w.machines[1:])
		startAll(w.machines)
		w.runFor(3 * second)
		w.expectLostAt(w.machines, wrote)
	})
}

func TestDrainingAMachineThatDiedInARebootDropsNoValue(t *testing.T) {
	direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
		third, pair := w.machines[0], w.machines[1:3]
		wrote := w.setSoon(pair[0], fare)
		last := w.setSoon(pair[0], hold)
		rebootAll(w.machines[:3])
		startAll(pair)
		w.endWait(pair[0])
		w.drain(third)
		w.runFor(recoverWithin)
		w.expectReplaced(third)
		third.start()
		w.runFor(3 * second)
		for _, m := range w.machines {
			w.shows(w.get(m, fare, newSession()), wrote.write.number)
			w.shows(w.get(m, hold, newSession()), last.write.number)
		}
	})
}

func TestASessionGoesOnIfALateThirdReplicaIsHeardBeforeItIsDrained(t *testing.T) {
	direct(t, Disaster, []int{4}, syncingAlways, func(w *world) {
		third, pair := w.machines[0], w.machines[1:3]
		wrote := w.setSoon(pair[0], fare)
		rebootAll(w.machines[:3])
		startAll(pair)
		w.endWait(pair[0])
		third.start()
		w.runFor(3 * second)
		w.drain(third)
		w.runFor(recoverWithin)
		w.expectReplaced(third)
		for _, m := range w.machines {
			w.shows(w.get(m, fare, wrote.session), wrote.write.number)
		}
	})
}

func TestASessionGoesOnIfAnotherRegionHasWhatADrainedThirdReplicaHad(t *testing.T) {
	direct(t, Disaster, []int{4, 3}, syncingAlways, func(w *world) {
		third, pair := w.machines[0], w.machines[1:3]
		w.setSoon(pair[0], fare)
		w.runFor(second)
		w.machines[3].stop(ms)
		backUp(pair)
		w.runFor(second)
		wrote := w.setSoon(pair[0], fare)
		w.runFor(second)
		mend := w.cutBetween(w.regions[0], w.regions[1])
		third.stop(ms)
		w.restoreWhole(pair)
		startAll(w.machines[1:4])
		w.endWait(pair[0])
		w.drain(third)
		w.runFor(recoverWithin)
		w.expectReplaced(third)
		mend()
		w.runFor(recoverWithin)
		w.shows(w.get(pair[0], fare, wrote.session), wrote.write.number)
		third.start()
	})
}
