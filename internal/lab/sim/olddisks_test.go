package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func markCopied(machines []*machine) {
	for _, m := range machines {
		m.disk.copied = true
	}
}

func TestAHistoryThatBeganJustAfterACopyIsRefused(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for _, after := range []stamp.Time{10 * ms, 200 * ms, 350 * ms} {
			t.Run(fmt.Sprintf("%v, busy %t", after.Duration(), busy), func(t *testing.T) {
				direct(t, Disaster, []int{3}, func(p *plan) { p.syncAlways = true }, func(w *world) {
					restoreRecentCopies(w, after, busy, markCopied)
				})
			})
		}
	}
}

// Snapshots of whole volumes look like a loss of power.
func TestAHistoryThatBeganJustAfterASnapshotIsRefused(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for _, after := range []stamp.Time{0, 50 * ms, 300 * ms} {
			t.Run(fmt.Sprintf("%v, busy %t", after.Duration(), busy), func(t *testing.T) {
				direct(t, Disaster, []int{3}, syncingAlways, func(w *world) {
					restoreRecentCopies(w, after, busy, func([]*machine) {})
				})
			})
		}
	}
}

// Without Syncs.Always, a whole journal has every time that its node gave out. So a later
// one shows a disk that was put back in place, though it is under the ceiling.
func TestAHistoryThatBeganJustAfterAnExactJournalIsRefused(t *testing.T) {
	for _, after := range []stamp.Time{0, 100 * ms, 300 * ms} {
		t.Run(fmt.Sprint(after.Duration()), func(t *testing.T) {
			direct(t, Disaster, []int{3}, asItIs, func(w *world) {
				older := w.setSoon(w.machines[0], fare)
				w.runFor(second + w.between(0, second))
				backUp(w.machines)
				w.runFor(after)
				lost := w.setSoon(w.machines[0], fare)
				w.restoreWhole(w.machines)
				startAll(w.machines)
				w.awaitReady()
				w.expectRefusals(w.machines, lost)
				w.shows(w.get(w.machines[1], fare, older.session), older.write.number)
			})
		})
	}
}

// The copies of busy nodes hold entries that were on their way to the disk.
func restoreRecentCopies(w *world, age stamp.Time, busy bool, mark func([]*machine)) {
	older := w.setSoon(w.machines[0], fare)
	w.runFor(second + w.between(0, second))
	for i := 0; busy && i < 10; i++ {
		w.send(w.issue(gateway.Op{Kind: gateway.Set}, hold, pick(w.dice, w.machines...), newSession(), nil), 0)
		w.runFor(300)
	}
	backUp(w.machines)
	w.runFor(age)
	lost := w.setSoon(w.machines[0], fare)
	w.restoreWhole(w.machines)
	mark(w.machines)
	w.runFor(second)
	startAll(w.machines)
	w.awaitReady()
	w.expectRefusals(w.machines, lost)
	w.shows(w.get(w.machines[1], fare, older.session), older.write.number)
}

// The third replica heard nothing after the copies were made.
func TestCopiesOfTwoDisksDoNotPassForALossOfPower(t *testing.T) {
	for name, copied := range map[string]bool{"copied files": true, "whole volumes": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				other, pair, third := w.machines[0], w.machines[3:5], w.machines[5]
				old := w.set(pair[0], doomedKey, newSession())
				w.runFor(second)
				w.pauseAndSync(third)
				mend := w.cutBetween(pair, []*machine{third})
				backUp(pair)
				w.runFor(30 * ms)
				w.set(other, sparedKey, w.set(pair[0], doomedKey, old))
				if restore(pair); copied {
					markCopied(pair)
				}
				mend()
				third.resume()
				w.restartDamaged(pair)
				w.shows(w.follow(other), oracle.Miss)
			})
		})
	}
}

// A session of the destroyed history tries one write at another shard, at each moment
// from the restore until the group serves again. If that is taken, the value that the
// session had replaced must never be shown beside it.
func TestAWriteTakenDuringARefoundingHidesWhatItsPastReplaced(t *testing.T) {
	for after := 100 * ms; after <= 1500*ms; after += 200 * ms {
		t.Run(fmt.Sprint(after.Duration()), func(t *testing.T) {
			direct(t, Disaster, []int{6}, twoShards, func(w *world) {
				other := w.machines[3]
				lost := w.destroyByRestore(w.machines[:3])
				w.runFor(after)
				wrote := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, other, lost, nil))
				w.neverBesideTheOldFare(w.machines, wrote)
			})
		})
	}
}

// The other region takes the write, and hears of the refounding only on healing.
func TestAWriteTakenBehindACutHidesWhatItsPastReplaced(t *testing.T) {
	direct(t, Disaster, []int{6, 3}, twoShardsOverlookingCuts, func(w *world) {
		mend := w.isolateRegion(1)
		lost := w.destroyByRestore(w.machines[:3])
		w.runFor(4 * second)
		wrote := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, w.regions[1][0], lost, nil))
		w.expect(nil, wrote)
		mend()
		w.neverBesideTheOldFare(w.machines, wrote)
	})
}

// The restored group has resumed and passed its audit before anyone tells it better.
func TestALateWitnessDatesTheLossFromTheBackup(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		restored, others := w.machines[:3], w.machines[3:]
		w.setSoon(restored[0], fare)
		w.runFor(second)
		backUp(restored)
		w.runFor(second)
		lost := w.set(others[0], hold, w.setSoon(restored[0], fare).session)
		w.runFor(second)
		mend := w.cutBetween(restored, others)
		w.restoreWhole(restored)
		startAll(restored)
		w.setSoon(restored[0], cancelled)
		w.runFor(second)
		mend()
		for end := w.now + 4*second; w.now < end; w.runFor(ms) {
			if read := w.get(pick(w.dice, restored...), fare, lost); read.op.Err == nil {
				w.failf("%v got w%v", read, read.got)
			}
		}
		w.expect(gateway.ErrLost, w.get(restored[0], fare, lost))
		w.shows(w.ask(&call{m: others[0], keys: []int{fare, hold}, session: newSession()}), oracle.Miss, 2)
	})
}

// Nothing is hidden, so the write's ID is as good after the refounding as before.
func TestAWriteThatIsRetriedThroughARestoreIsTaken(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, farApart, func(w *world) {
		east := w.regions[0]
		w.takeBackup(east)
		w.setSoon(east[0], fare)
		w.runFor(second)
		w.restoreWhole(east)
		startAll(east)
		w.runFor(200 * ms)
		id := stamp.Version{Time: w.now + w.offset, Rand: 1}
		first := w.issue(gateway.Op{Kind: gateway.Set, ID: id}, hold, east[0], newSession(), nil)
		w.awaitReady()
		for end := w.now + recoverWithin; ; w.runFor(5 * ms) {
			retry := w.ask(&call{m: east[0], keys: first.keys, write: first.write, session: newSession(), repeat: true, op: gateway.Op{Kind: gateway.Set, ID: id}})
			if !errors.Is(retry.op.Err, gateway.ErrTryAgain) || w.now > end {
				w.expect(nil, retry)
				return
			}
		}
	})
}

// destroyByRestore returns a session whose write of the fare the restore has taken.
func (w *world) destroyByRestore(restored []*machine) session {
	w.setSoon(restored[0], fare)
	w.runFor(second)
	backUp(restored)
	w.runFor(second)
	lost := w.setSoon(restored[0], fare).session
	w.runFor(second)
	w.restoreWhole(restored)
	startAll(restored)
	return lost
}

func (w *world) neverBesideTheOldFare(machines []*machine, wrote *call) {
	shown := false
	for end := w.now + 4*second; w.now < end; w.runFor(5 * ms) {
		read := w.ask(&call{m: pick(w.dice, machines...), keys: []int{fare, hold}, session: newSession()})
		if read.op.Err == nil && read.got[1] == wrote.write.number {
			if shown = true; read.got[0] != oracle.Miss {
				w.failf("%v got w%v", read, read.got)
			}
		}
	}
	if taken := wrote.op.Err == nil; shown != taken {
		w.failf("%v gave %v, and was shown: %t", wrote, wrote.op.Err, shown)
	}
}

// It reads, as it wakes, all that the other two had sent until the snapshots.
func TestAReplicaThatWasPausedIsNoWitnessOfTheEnd(t *testing.T) {
	direct(t, Disaster, []int{6}, twoShards, func(w *world) {
		other, pair, third := w.machines[0], w.machines[3:5], w.machines[5]
		old := w.set(pair[0], doomedKey, newSession())
		w.runFor(second)
		w.pauseAndSync(third)
		backUp(pair)
		pipes := pipesBetween(pair, []*machine{third})
		for _, p := range pipes {
			p.lag = 100 * ms // so nothing later arrives
		}
		w.set(other, sparedKey, w.set(pair[0], doomedKey, old))
		third.resume()
		w.runFor(5 * ms)
		for _, p := range pipes {
			p.items, p.bytes, p.lag = nil, 0, 0
		}
		restore(pair)
		w.restartDamaged(pair)
		w.shows(w.follow(other), oracle.Miss)
	})
}

// passOldDisksForPower puts two disks back to just before a write that the third replica missed. That
// one then logs a dependent. It returns a session from before, and the write that was replaced.
func (w *world) passOldDisksForPower() (older session, replaced int) {
	pair, third := w.machines[:2], w.machines[2]
	older, replaced = w.set(pair[0], fare, newSession()), w.lastWrite()
	w.runFor(second)
	mend := w.cutBetween(pair, w.machines[2:])
	backUp(pair)
	w.runFor(30 * ms)
	writer := w.set(pair[0], fare, older)
	restore(pair)
	w.ask(w.issue(gateway.Op{Kind: gateway.Set}, hold, third, writer, nil))
	for _, p := range pipesBetween(pair, w.machines[2:]) {
		p.sever(ms)
	}
	mend()
	w.rebuiltFrom, w.passedForPower = w.now, 1
	w.destroyed(0, w.groups(0)[0])
	startAll(pair)
	w.awaitReady()
	w.runFor(second)
	return older, replaced
}

func TestTwoOldDisksShowNoReplacedValueToAnOlderSession(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		older, _ := w.passOldDisksForPower()
		w.expect(gateway.ErrLost, w.ask(&call{m: w.machines[2], keys: []int{fare, hold}, session: older}))
	})
}
