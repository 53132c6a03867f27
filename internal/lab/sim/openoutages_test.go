package sim

import "testing"

// These stories show more needless refusals around outages that are still open; see open_test.go.

// The journals are whole, but a machine that was put back with its memory would show the same.
func TestAMarkOutlastsAReplayOfEveryJournal(t *testing.T) {
	expectFailure(t, "a stream gets LOST", "gave LOST", Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		out := w.openStream(w.machines[0])
		w.restartInFull()
		w.expect(nil, w.ask(w.sync(w.machines[0], newSession(), out)))
	})
}

// No replica can tell that the disks lost nothing that it had decided.
func TestDecisionsGoOnAfterALossOfPowerThatTookNone(t *testing.T) {
	expectFailure(t, "a needless halt", "home resume", Disaster, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.expectReply(order[0], w.seatDecision("INCR"), "1")
		w.runFor(3 * second)
		w.powerCut(0, order[:2])
		w.runFor(second)
		w.awaitReady()
		if err := w.attempt(order[0], w.seatDecision("INCR")).Err; err != nil {
			w.failf("refused: %v", err)
		}
	})
}

// The one aggregator that hears the group vouches for it, so none leaves it behind.
func TestAGroupThatIsCutFromAFarRegionAndTwoAggregatorsHoldsNoOtherBack(t *testing.T) {
	expectFailure(t, "a group that holds back the cut", "is hidden", Chaos, []int{6, 3}, twoShards, func(w *world) {
		group, reader := w.regions[0][3:], w.machines[0]
		w.runFor(second)
		defer w.cutBetween(group, w.regions[0][:2])()
		defer w.cutBetween(group, w.regions[1])()
		w.runFor(100 * ms)
		w.set(w.regions[1][0], 0, newSession())
		w.runFor(4 * second)
		if read := w.get(reader, 0, newSession()); read.op.Err != nil || read.got[0] != w.lastWrite() {
			w.failf("the far region's write is hidden")
		}
	})
}

// Each of the scope's regions lacks the session's time of the other.
func TestAPartedScopeServesASessionWithLateTimesOfBothItsRegions(t *testing.T) {
	expectFailure(t, "a parted scope", "gave TRYAGAIN", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		defer w.cutBetween(w.regions[1], w.regions[2])()
		w.runFor(second)
		both := w.set(w.regions[1][0], 0, newSession())
		both.merge(new(w.set(w.regions[2][0], 0, newSession())))
		w.runFor(second)
		w.expect(nil, w.get(outsider, 0, both))
	})
}

// The scope never had the retired region. But the unscoped shard on the same nodes has missed times of it
// that the session has, and no shard takes a write that may depend on a destroyed one.
func TestAScopeThatWasDownOutlivesAnOutsidersRetirement(t *testing.T) {
	expectFailure(t, "needless LOST", "LOST", Chaos, []int{6, 3}, twoShards, func(w *world) {
		entry, down := w.machines[0], w.machines[3:6]
		w.runFor(second)
		w.propose(1, 1<<0)
		w.awaitScopes()
		resident := w.set(entry, 1, w.set(w.regions[1][0], 0, newSession()))
		w.runFor(second)
		stopAll(down)
		w.runFor(3 * second)
		w.set(w.regions[1][0], 0, newSession())
		w.runFor(second)
		resident = w.get(entry, 0, resident).session
		w.stopLastRegion()
		w.runFor(second)
		w.outliveLastRegion(nil)
		startAll(down)
		w.runFor(sealWithin)
		w.set(entry, 1, resident)
	})
}
