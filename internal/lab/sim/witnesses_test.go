package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (w *world) awaitState(m *machine, state replica.State) {
	if !w.runUntil(w.now+recoverWithin, func() bool { return m.hasReplica(state) }) {
		w.expectState(m, state)
	}
}

// endWait checks that m waits for witnesses, and has it serve at the operator's word.
func (w *world) endWait(m *machine) {
	w.awaitState(m, replica.AwaitsWitnesses)
	w.runFor(second)
	w.expectState(m, replica.AwaitsWitnesses)
	w.giveWord(m.region)
	w.awaitState(m, replica.Active)
	w.runFor(100 * ms)
}

// expectWaitFor checks that no timer ends m's wait, and that it names these regions and machines.
func (w *world) expectWaitFor(m *machine, regions uint8, machines ...*machine) {
	w.runFor(2 * recoverWithin)
	w.expectState(m, replica.AwaitsWitnesses)
	got := m.node.Status().Replicas[0].Awaits
	if got.Regions != regions || !slices.EqualFunc(got.Nodes, machines, func(id topology.NodeID, m *machine) bool { return id == m.id }) {
		w.failf("%v waits for %+v", m, got)
	}
	w.expect(gateway.ErrTryAgain, w.get(m, fare, newSession()))
}

// acceptLossInVain checks that a group which lost writes stays down behind a cut, whatever the operator says.
func (w *world) acceptLossInVain(group []*machine) {
	w.giveUp(group[0].region, w.groups(group[0].region)[0], group)
	w.runFor(recoverWithin)
	w.expectState(group[0], replica.AwaitsNodes)
}

// replaceAndRestore returns a write that the machines' disks then lack. They are left down.
func (w *world) replaceAndRestore(machines []*machine) *call {
	w.setSoon(machines[0], fare)
	w.runFor(second)
	backUp(machines)
	w.runFor(5 * second)
	wrote := w.setSoon(machines[0], fare)
	w.runFor(second)
	w.restoreWhole(machines)
	return wrote
}

// To the pair, this looks like a loss of power at the moment of the backup. A further restart must
// not make their disks pass for proved.
func TestTwoOldDisksShowNoReplacedValueWhileTheThirdIsAway(t *testing.T) {
	direct(t, Disaster, []int{3}, syncingAlways, func(w *world) {
		pair, third := w.machines[:2], w.machines[2:]
		wrote := w.replaceAndRestore(pair)
		mend := w.cutBetween(pair, third)
		for range 3 {
			stopAll(pair)
			startAll(pair)
			w.expectWaitFor(pair[0], 0, third...)
			for _, m := range pair {
				m.checkpoint()
			}
			w.runFor(second)
		}
		mend()
		w.expectEverywhere(wrote)
	})
}

func TestARestoredRegionShowsNoReplacedValueBehindACut(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		east := w.regions[0]
		wrote := w.replaceAndRestore(east)
		mend := w.isolateRegion(0)
		startAll(east)
		w.expectWaitFor(east[0], 1<<1)
		mend()
		w.expectEverywhere(wrote)
	})
}

// The third replica takes this for a loss of power to the pair. Only the other region knows better.
func TestDisksFromWhenTheThirdLostTouchWaitForTheOtherRegion(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		pair, third := w.machines[:2], w.machines[2]
		w.setSoon(pair[0], fare)
		w.runFor(second)
		third.stop(ms)
		backUp(pair)
		wrote := w.setSoon(pair[0], fare)
		w.runFor(200 * ms)
		mend := w.isolateRegion(0)
		w.restoreWhole(pair)
		restore(pair)
		startAll(w.regions[0])
		w.expectWaitFor(pair[0], 1<<1)
		mend()
		w.expectEverywhere(wrote)
	})
}

func TestTwoProvedDisksNeedNoWitness(t *testing.T) {
	for _, thirdReboots := range []bool{false, true} {
		t.Run(fmt.Sprint("the third is back after a reboot: ", thirdReboots), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				third, pair := w.machines[:1], w.machines[1:3]
				wrote := w.setSoon(pair[0], fare)
				w.runFor(second)
				defer w.isolateRegion(0)()
				stopAll(pair)
				rebootAll(third)
				if startAll(pair); thirdReboots {
					startAll(third)
				}
				w.runFor(6 * second)
				w.shows(w.get(pair[1], fare, wrote.session), wrote.write.number)
				w.set(pair[0], fare, wrote.session)
				startAll(third)
			})
		})
	}
}

func TestARebootedPairServesItsValuesOnceTheWaitEnds(t *testing.T) {
	for name, end := range map[string]func(*world, *machine){
		"the third returns":       func(_ *world, third *machine) { third.start() },
		"it returns with no disk": func(_ *world, third *machine) { restore([]*machine{third}); third.start() },
		"the operator says so":    func(w *world, _ *machine) { w.giveWord(0) },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				first, third := w.machines[0], w.machines[2]
				wrote := w.setSoon(first, fare)
				w.runFor(second)
				rebootAll(w.machines)
				startAll(w.machines[:2])
				w.expectWaitFor(first, 0, third)
				end(w, third)
				w.runFor(second)
				w.shows(w.get(first, fare, wrote.session), wrote.write.number)
				third.start()
			})
		})
	}
}

// Had the group started again, it would have hidden the write, as a retry of one that a lost write replaced.
func TestALossBehindACutHidesNoWriteWithAnOldID(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		west := w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(0)
		id := stamp.Version{Time: west.clock(), Rand: 1}
		w.destroy(0, 0)
		w.runFor(8 * second)
		w.expectState(w.machines[0], replica.AwaitsNodes)
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, fare, west, newSession(), nil)))
		mend()
		w.runFor(5 * second)
		w.shows(w.get(west, fare, newSession()), w.lastWrite())
	})
}

func TestARegionRebuiltOnSlowClocksKeepsItsWrites(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		west := w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.destroy(1, -8*hour)
		w.runFor(8 * second)
		w.expectState(west, replica.AwaitsNodes)
		mend()
		w.awaitReady()
		w.expectEverywhere(w.setSoon(west, fare))
	})
}

// The cut begins as the group starts again, so the other region does not hear of the loss.
func TestARegionThatIsCutOffFromARecoveryAcknowledgesNothingThatItHides(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"at once":             func(*world) {},
		"after a restart":     func(w *world) { stopAll(w.regions[1]); startAll(w.regions[1]) },
		"after losing a disk": func(w *world) { restore(w.regions[1][:1]); w.regions[1][0].start() },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
				east, west := w.regions[0], w.regions[1]
				w.runFor(second)
				id := stamp.Version{Time: west[0].clock(), Rand: 1}
				mendThird := w.cutBetween(east, west[2:]) // only its peers can tell it
				w.destroy(0, 0)
				for end := w.now + 2*recoverWithin; !east[0].hasReplica(replica.Active); w.runFor(ms) {
					if w.now > end {
						w.failf("the group has not started again")
					}
				}
				mend := w.isolateRegion(0)
				meanwhile(w)
				w.awaitReady()
				for _, m := range west {
					w.expect(gateway.ErrBadID, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, fare, m, newSession(), nil)))
					id.Rand++
				}
				fresh := w.setSoon(west[2], hold)
				mend()
				mendThird()
				w.expectEverywhere(fresh)
			})
		})
	}
}

// The second group has its first holders and no data, as at its first start.
func TestAGroupThatIsWipedDuringAnothersRecoveryRecordsItsLoss(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		entry := w.machines[3]
		wrote := w.setSoon(entry, 1)
		w.runFor(second)
		restore(w.machines)
		w.destroyed(0, w.groups(0)[1])
		w.after(500*ms, func() { startAll(w.machines[3:]) })
		w.giveUpAndRecover(0, w.machines[:3])
		w.runFor(verdictWithin)
		w.expect(gateway.ErrLost, w.get(entry, 1, wrote.session))
	})
}
