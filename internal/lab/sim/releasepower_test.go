package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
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

// awaitOperatorOfUpgrade starts the group, which gives up no value by itself even in a cluster of one region.
func (w *world) awaitOperatorOfUpgrade(doomed []*machine) {
	w.control.away = true
	startAll(doomed)
	w.runFor(recoverWithin)
	if w.expectState(doomed[0], replica.AwaitsOperator); !doomed[0].node.Status().Replicas[0].FirstRelease {
		w.failf("status does not blame the first release")
	}
}

// Its journals come up marked as copies, unless the files have changed since the reboot; see wal.outlivedRelease.
func TestALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue(t *testing.T) {
	for name, marked := range map[string]bool{"in place": true, "in files that have moved": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				other, doomed := w.loseFirstReleasesPower()
				for _, m := range doomed {
					m.disk.copied, m.onlyKilled = marked, marked // the mark overrules the operator
				}
				w.awaitOperatorOfUpgrade(doomed)
				w.giveWord(0)
				w.restartDamaged(doomed)
				w.shows(w.follow(other), oracle.Miss)
			})
		})
	}
}

func TestTheFirstReleaseKeepsItsValuesIfItWasOnlyKilled(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		other, doomed := w.machines[0], w.machines[3:]
		w.runFor(second)
		writer, wrote := w.set(doomed[0], doomedKey, newSession()), w.lastWrite()
		stopAll(doomed)
		w.runFor(second)
		w.set(other, sparedKey, w.set(other, sparedKey, writer))
		for _, m := range doomed {
			m.asFirstRelease(func(*mvcc.Entry) {})
			m.disk.whole = false
		}
		w.awaitOperatorOfUpgrade(doomed)
		stopAll(doomed)
		for _, m := range doomed {
			m.onlyKilled = true
		}
		w.restartDamaged(doomed)
		w.shows(w.follow(other), wrote)
	})
}

// The first release journalled a watermark only with each ceiling, and so not the reader's time.
func TestTheLastReadersOfTheFirstReleaseOutliveTheUpgrade(t *testing.T) {
	for ran := second; ran < second+nodeview.CeilingLead; ran += 100 * ms {
		t.Run(ran.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				w.runFor(ran)
				reader := w.get(w.machines[0], fare, newSession()).session
				stopAll(w.machines)
				for _, m := range w.machines {
					m.asFirstRelease(func(*mvcc.Entry) {})
				}
				w.runFor(second)
				startAll(w.machines)
				w.awaitReady()
				w.runFor(verdictWithin)
				w.expect(nil, w.get(w.machines[0], fare, reader))
			})
		})
	}
}
