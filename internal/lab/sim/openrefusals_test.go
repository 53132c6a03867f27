package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// These stories show needless refusals and misses that are still open; see open_test.go.

// Its token can no longer show that it had none of the destroyed times.
func TestASessionFromBeforeABackupOutlivesItsRestoreAndARestart(t *testing.T) {
	expectFailure(t, "needless LOST", "after the restarts, LOST", Disaster, []int{6}, twoShards, func(w *world) {
		s := w.setSoon(w.machines[3], hold).session
		w.destroyByRestore(w.machines[:3])
		w.awaitReady()
		w.runFor(2 * verdictWithin)
		w.expect(nil, w.get(w.machines[0], fare, s))
		for range 2 {
			w.set(w.machines[3], hold, newSession())
			w.runFor(second)
			s = w.get(w.machines[3], hold, s).session
			w.restartInFull()
		}
		if err := w.get(w.machines[0], fare, s).op.Err; err != nil {
			w.failf("after the restarts, %v", err)
		}
	})
}

// Nothing was written in the time that the disks have lost, but no node can know that.
func TestALossOfPowerThatTakesNoWriteEndsNoSession(t *testing.T) {
	expectFailure(t, "needless LOST", "gave LOST", Disaster, []int{3}, asItIs, func(w *world) {
		w.setSoon(w.machines[0], fare)
		w.runFor(second)
		for _, m := range w.machines {
			m.beginSync()
		}
		w.runFor(500 * ms)
		read := w.get(w.machines[0], fare, newSession())
		w.cutRegionsPower(nil)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expect(nil, w.get(w.machines[0], fare, read.session))
	})
}

// The visitor had left before the write that is lost was made.
func TestARetirementEndsNoSessionThatLeftInTime(t *testing.T) {
	expectFailure(t, "needless LOST", ": LOST", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		visitor := w.set(w.regions[2][0], 1, newSession())
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.set(w.regions[2][0], 0, newSession())
		w.runFor(second)
		visitor = w.get(outsider, 1, visitor).session
		w.stopLastRegion()
		mend()
		w.outliveLastRegion(nil)
		w.set(outsider, 1, visitor)
	})
}

// The write that it reads is of the sound group, and depends on nothing.
func TestALossEndsNoSessionThatOnlyTookOnItsRegionsTime(t *testing.T) {
	expectFailure(t, "needless LOST", "gave LOST", Disaster, []int{3, 6}, twoShards, func(w *world) {
		sound, doomed := w.regions[1][0], w.regions[1][3:5]
		w.runFor(second)
		restore(doomed)
		w.runFor(second)
		s := w.set(sound, sparedKey, newSession())
		w.restartDamaged(doomed)
		w.runFor(second)
		w.expect(nil, w.get(w.machines[0], doomedKey, s))
	})
}

func TestASessionLeavesAScopeWhoseRegionsAreParted(t *testing.T) {
	expectFailure(t, "a parted scope", "refused", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		w.scopeBeyondOutsider()
		defer w.cutBetween(w.regions[1], w.regions[2])()
		w.set(w.regions[2][0], 0, newSession())
		w.runFor(second)
		w.set(w.regions[0][0], 1, w.set(w.regions[2][0], 1, newSession()))
	})
}

// The node has no replica, so the change goes on without it. It has yet to call itself cut off.
func TestANodeThatIsJustCutOffRefusesNoAtomicWriteForGood(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
		entry := w.regions[0][3:]
		w.propose(0, 3)
		w.awaitScopes()
		w.runFor(second)
		entry[0].mapsFrom = w.now + 3*second
		defer w.cutBetween(entry, w.machines)()
		w.propose(1, 3)
		w.runUntil(w.now+recoverWithin, func() bool { return !w.scopes().Changing() })
		w.expect(gateway.ErrTryAgain, w.ask(w.issueAtomic(gateway.Op{Kind: gateway.Atomic}, []int{0, 1}, entry[0], newSession())))
	})
}

// The finisher's region has yet to hear of the delete, so it gives the value a dot that the miss did not see.
func TestAnAtomicWriteThatIsFinishedBehindACutErasesNoFill(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
		w.keys[0].fills = true
		far := w.regions[1][0]
		_, _, mendEntry := w.leaveUnapplied()
		defer mendEntry()
		w.runFor(100 * ms)
		mend := w.isolateRegion(1)
		fill := w.missAndFill(far, w.ask(w.issue(gateway.Op{Kind: gateway.Del, Plain: true}, 0, far, newSession(), nil)))
		w.runFor(2 * second)
		if w.get(far, 0, fill.session).got[0] != fill.write.number {
			w.failf("the fill was never shown")
		}
		mend()
		w.runFor(second)
		w.shows(w.get(far, 0, fill.session), fill.write.number)
	})
}
