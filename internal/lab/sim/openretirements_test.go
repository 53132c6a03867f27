package sim

import "testing"

// In these stories a retirement still empties a survivor's shard; see open_test.go.

// No aggregator hears every group, so none vouches for the one that is only cut from the first.
func TestAnAggregatorThatIsCutFromOneGroupWhileAnotherIsDownLosesNoValue(t *testing.T) {
	threeGroups := func(p *plan) { retiring(p); p.shards = 3 }
	expectFailure(t, "a shard that the cut has passed", "needless LOST", Chaos, []int{9, 3}, threeGroups, func(w *world) {
		const unfedKey = 1
		home := w.regions[0]
		unfed, down := home[3:6], home[6:]
		w.runFor(second)
		mend := w.cutBetween(home[:1], unfed)
		stopAll(down)
		w.runFor(4 * second)
		w.cutBetween(w.regions[1], unfed)
		w.runFor(100 * ms)
		w.stopLastRegion()
		mend()
		w.runFor(second)
		resident := w.set(unfed[1], unfedKey, newSession())
		startAll(down)
		w.lostRegion = 1 << 1
		w.retire()
		w.runFor(sealWithin)
		// The group that was down loses its shard too, which is another known issue.
		w.shows(w.get(unfed[1], unfedKey, resident), w.lastWrite())
	})
}

// The first disk is rebuilt from the replica that is behind, before that one has noticed the silence.
func TestDisksThatAreLostBeforeARegionsSilenceIsNoticedLoseNoValue(t *testing.T) {
	shortLogs := func(p *plan) { retiring(p); p.tuning.LogBytes = 1 }
	expectFailure(t, "disks that are lost as a region dies", "needless LOST", Chaos, []int{3, 3}, shortLogs, func(w *world) {
		w.loseDisksAsARegionDies(50*ms, 0)
	})
}

// A third region that is cut off keeps the logs long, so no restored replica needs a copy.
// Each opens the backlog's gap where its backup ends, which is before the cut.
func TestReplicasThatCatchUpFromACompactedLogLoseNoValue(t *testing.T) {
	expectFailure(t, "disks that are restored after a broken healing", "needless LOST", Chaos, []int{6, 3, 3}, retiring, func(w *world) {
		home, dying := w.regions[0], w.regions[2]
		resident, wrote := w.writeAll(home[3])
		w.runFor(second)
		backUp(home)
		w.runFor(second)
		mendThird := w.isolateRegion(1)
		w.runFor(500 * ms)
		mendHalf := w.cutBetween(dying, home[:3])
		w.cutBetween(dying, home[3:])
		w.load(dying[0], 8, 20*ms)
		w.runFor(3 * second)
		mendHalf()
		w.runFor(second)
		w.stopLastRegion()
		w.runFor(second)
		for replica := range 3 {
			w.rebuildSeat(replica)
			w.runFor(second)
		}
		mendThird()
		w.keepsItsOwn(resident, wrote)
	})
}
