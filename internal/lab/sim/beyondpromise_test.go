package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// These stories show exactly what holds after failures that no protocol could undo or notice.

// declareRestored is serve --restored.
func declareRestored(machines []*machine) {
	for _, m := range machines {
		m.disk.whole, m.disk.copied = false, true
	}
}

func TestALossOfPowerToAWholeGroupTakesOnlyUnsyncedWritesAndTellsTheirSessions(t *testing.T) {
	for name, adjust := range map[string]func(*plan){"by default": asItIs, "syncing always": syncingAlways} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3}, adjust, func(w *world) {
				entry := w.machines[0]
				synced := w.setSoon(entry, hold)
				w.runFor(second)
				for _, m := range w.machines {
					m.beginSync()
				}
				w.runFor(100 * ms)
				last := w.setSoon(entry, fare)
				w.cutRegionsPower(nil)
				startAll(w.machines)
				w.expectEverywhere(synced)
				if w.syncAlways {
					w.shows(w.get(entry, fare, last.session), last.write.number)
					return
				}
				w.shows(w.get(entry, fare, newSession()), oracle.Miss)
				w.expect(gateway.ErrLost, w.get(entry, fare, last.session))
			})
		})
	}
}

// Nobody knows the decision, and either value may be the wrong one.
func TestTheKeysOfALostDecisionAreMissesUntilTheyAreWritten(t *testing.T) {
	direct(t, Disaster, []int{7}, twoShards, func(w *world) {
		w.runFor(second)
		entry, deciding, other := w.machines[6], w.machines[:3], w.machines[3]
		w.writeAll(entry)
		w.runFor(second)
		w.send(w.issueOf(gateway.Op{Kind: gateway.Atomic, ID: w.idAt(0)}, entry, newSession()), 0)
		for other.node.Status().Replicas[0].Unsettled == 0 { // until its mark is stored, and its record is not
			w.runFor(w.lan / 10)
		}
		entry.stop(ms)
		entry.start()
		w.giveUpAndRecover(0, deciding)
		w.runFor(verdictWithin)
		w.shows(w.get(other, 1, newSession()), oracle.Miss)
		w.expectEverywhere(w.setSoon(other, 1))
	})
}

// One group stops before the other, whose last write may so depend on a lost one.
func TestALossOfPowerEmptiesAShardInAnotherRegionOnlyAtTheOperatorsWord(t *testing.T) {
	direct(t, Disaster, []int{3, 6}, twoShards, func(w *world) {
		spared, dark := w.machines[0], w.darkRegion()
		older, wrote := w.writeAll(spared)
		w.runFor(second)
		for _, m := range dark[:3] {
			m.cutPower(0)
		}
		w.runFor(second)
		w.set(dark[3], 1, w.set(dark[3], 1, newSession()))
		w.runFor(100 * ms)
		w.cutRegionsPower(nil)
		startAll(dark)
		w.runFor(2 * recoverWithin)
		w.expectState(dark[0], replica.AwaitsOperator)
		w.shows(w.get(spared, 0, older), wrote[0])
		w.control.away = false
		w.awaitReady()
		w.runFor(2 * second)
		w.shows(w.get(spared, 0, newSession()), oracle.Miss)
		w.expect(gateway.ErrLost, w.get(spared, 0, older))
	})
}

// Undeclared, every node and token is as after a loss of power to the pair, when the value must be served.
func TestTwoOldDisksThatNobodyCanTellShowAReplacedValueUnlessDeclared(t *testing.T) {
	for name, declared := range map[string]bool{"declared": true, "undeclared": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3}, asItIs, func(w *world) {
				if declared {
					declareRestored(w.machines[:2])
				}
				_, replaced := w.passOldDisksForPower()
				read := w.ask(&call{m: w.machines[0], keys: []int{fare, hold}, session: newSession()})
				if declared {
					w.shows(read, oracle.Miss, oracle.Miss)
				} else {
					w.shows(read, replaced, w.lastWrite())
				}
			})
		})
	}
}

// Undeclared, the other group's later disks would vouch for the time of the write.
func TestDeclaredSnapshotsOfDifferentMomentsEndTheSessionsOfLaterWrites(t *testing.T) {
	direct(t, Disaster, []int{6}, func(p *plan) { twoShards(p); syncingAlways(p) }, func(w *world) {
		kept := w.setSoon(w.machines[0], cancelled)
		w.setSoon(w.machines[0], fare)
		w.runFor(second)
		backUp(w.machines[:3])
		lost := w.setSoon(w.machines[0], fare)
		w.runFor(50 * ms)
		backUp(w.machines[3:])
		w.restoreWhole(w.machines)
		declareRestored(w.machines)
		startAll(w.machines)
		w.awaitReady()
		w.expectRefusals(w.machines, lost)
		w.expectEverywhere(kept)
		w.expect(gateway.ErrLost, w.get(w.machines[0], fare, lost.session))
	})
}

// expectOnlyShorterTTLsEnd has clocks leap by an hour.
func (w *world) expectOnlyShorterTTLsEnd(leap func()) {
	entry := w.machines[0]
	w.must(entry, "shorter", gateway.Op{Kind: gateway.Set, Value: []byte("14C"), TTL: hour / 2})
	w.must(entry, "longer", gateway.Op{Kind: gateway.Set, Value: []byte("14C"), TTL: 2 * hour})
	w.must(entry, "lasting", gateway.Op{Kind: gateway.Set, Value: []byte("14C")})
	w.runFor(second)
	leap()
	w.runFor(8 * second)
	w.expectTime(hour)
	for _, key := range []string{"shorter", "longer", "lasting"} {
		if found := w.must(entry, key, gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found; found == (key == "shorter") {
			w.failf("the %s key was found: %t", key, found)
		}
	}
}

// So they look after every machine was suspended.
func TestWallClocksThatAreAllFastOnlyEndTTLsEarly(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.expectOnlyShorterTTLsEnd(func() { stepClocks(w.machines, hour) })
	})
}

func TestTrustInAFastClockOnlyEndsTTLsEarly(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.expectOnlyShorterTTLsEnd(func() {
			west := w.regions[1]
			defer w.isolateRegion(1)()
			rebootAll(west)
			stepClocks(west, hour)
			west[0].trustsClock = true
			startAll(west)
			w.endWait(west[0])
		})
	})
}

// Machines that are put back with their memory are as after a kill, and an operator's word is taken for the same.
func TestOldDisksThatPassForCurrentShowAReplacedValueOnlyUntilAWitnessAnswers(t *testing.T) {
	for name, byOperator := range map[string]bool{"put back with their memory": false, "at the operator's word": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3}, syncingAlways, func(w *world) {
				pair, third := w.machines[:2], w.machines[2:]
				wrote := w.replaceAndRestore(pair)
				mend := w.cutBetween(pair, third)
				for _, m := range pair {
					m.disk.remounted = byOperator
				}
				if startAll(pair); byOperator {
					w.endWait(pair[0])
				}
				w.runFor(6 * second)
				w.shows(w.get(pair[0], fare, newSession()), wrote.write.number-1)
				w.expect(gateway.ErrTryAgain, w.get(pair[0], fare, wrote.session))
				mend()
				w.expectEverywhere(wrote)
			})
		})
	}
}
