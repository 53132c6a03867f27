package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of a region that dies when only some shards have its backlog.

// breakOffHealing leaves the first region with the second's backlog for shard 0 alone, so that its cut
// stays where the partition began. One replica was a little behind then, and gets the backlog if it is fed.
func (w *world) breakOffHealing(behind int, fed bool) {
	home, dying := w.regions[0], w.regions[1]
	lagging := home[behind : behind+1]
	mendPeers, mendLagging := w.cutBetween(lagging, home), w.cutBetween(lagging, dying)
	w.runFor(100 * ms)
	mendHalf := w.cutBetween(dying, home[:3])
	w.cutBetween(dying, home[3:])
	w.load(dying[0], 8, 20*ms)
	w.runFor(3 * second)
	mendHalf()
	if fed {
		mendLagging()
	}
	w.runFor(second)
	w.stopLastRegion()
	mendPeers()
	w.runFor(second)
}

func (w *world) moveToSpare(replica int) { w.moveSeat(replica, w.regions[0][3+replica]) }

func (w *world) rebuildSeat(replica int) {
	m := w.regions[0][replica]
	restore([]*machine{m})
	if m.start(); !w.runUntil(w.now+recoverWithin, m.ready) {
		w.failf("%v is not ready", m)
	}
}

// The two replicas that are whole at the cut are replaced, one after the other.
func TestASurvivorKeepsItsValuesAfterABrokenHealing(t *testing.T) {
	for name, story := range map[string]struct {
		behind  int
		fed     bool
		replace func(*world, int)
	}{
		"they move": {behind: 0, fed: true, replace: (*world).moveToSpare},
		"they move, and the third had no backlog": {behind: 1, replace: (*world).moveToSpare},
		"they are rebuilt":                        {behind: 1, fed: true, replace: (*world).rebuildSeat},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6, 3}, retiring, func(w *world) {
				w.runFor(second)
				w.breakOffHealing(story.behind, story.fed)
				resident, wrote := w.writeAll(w.regions[0][3])
				story.replace(w, (story.behind+2)%3)
				story.replace(w, (story.behind+1)%3)
				w.keepsItsOwn(resident, wrote)
			})
		})
	}
}

// loseDisksAsARegionDies leaves the second replica without a dead region's last moments, and gives it no time to fetch them.
func (w *world) loseDisksAsARegionDies(lacked, firstAfter stamp.Time) (session, []int) {
	home := w.regions[0]
	resident, wrote := w.writeAll(home[0])
	w.runFor(second)
	w.cutBetween(home[1:2], w.regions[1])
	mendFirst, mendThird := w.cutBetween(home[1:2], home[:1]), w.cutBetween(home[1:2], home[2:])
	w.load(w.regions[1][0], 8, 5*ms)
	w.runFor(lacked)
	w.stopLastRegion()
	w.runFor(firstAfter)
	home[0].stop(ms)
	w.after(20*ms, mendFirst)
	w.rebuildSeat(0)
	home[2].stop(ms)
	w.after(20*ms, mendThird)
	w.rebuildSeat(2)
	return resident, wrote
}

func TestDisksThatAreLostInTurnAsARegionDiesLoseNoValue(t *testing.T) {
	shortLogs := func(p *plan) { retiring(p); p.tuning.LogBytes = 1 }
	direct(t, Chaos, []int{3, 3}, shortLogs, func(w *world) {
		w.keepsItsOwn(w.loseDisksAsARegionDies(100*ms, 200*ms))
	})
}

// The first disk is rebuilt before the replica that is behind has noticed the silence.
func TestDisksThatAreLostBeforeARegionsSilenceIsNoticedLoseNoValue(t *testing.T) {
	shortLogs := func(p *plan) { retiring(p); p.tuning.LogBytes = 1 }
	direct(t, Chaos, []int{3, 3}, shortLogs, func(w *world) {
		w.keepsItsOwn(w.loseDisksAsARegionDies(50*ms, 0))
	})
}

// The replica with the gap cannot hear that its peer is whole.
func TestANewcomerFillsTheGapOfAPeerThatIsCutFromTheOther(t *testing.T) {
	direct(t, Chaos, []int{6, 3}, retiring, func(w *world) {
		home := w.regions[0]
		w.runFor(second)
		w.breakOffHealing(1, true)
		resident, wrote := w.writeAll(home[3])
		mendPeers, mendNewcomer := w.cutBetween(home[1:2], home[2:3]), w.cutBetween(home[:1], home[2:3])
		home[0].stop(ms)
		w.runFor(second)
		w.after(100*ms, mendNewcomer)
		w.rebuildSeat(0)
		mendPeers()
		w.rebuildSeat(2)
		w.keepsItsOwn(resident, wrote)
	})
}

// The aggregator hears first of the group that has the dying region's writes.
func TestAnAggregatorThatWasCutOffPassesNoSoundGroup(t *testing.T) {
	direct(t, Chaos, []int{7, 3}, retiring, func(w *world) {
		unfed, fed, aggregator := w.regions[0][:3], w.regions[0][3:6], w.regions[0][6:]
		w.moveSeat(1, aggregator[0]) // this one reports to itself even when it speaks for no group
		w.runFor(second)
		w.cutBetween(w.regions[1], unfed)
		mendFed, mendUnfed := w.cutBetween(aggregator, fed), w.cutBetween(aggregator, unfed)
		w.runFor(3 * second)
		mendFed()
		w.runFor(500 * ms)
		mendUnfed()
		w.stopLastRegion()
		w.runFor(second)
		w.keepsItsOwn(w.writeAll(unfed[0]))
	})
}

// loseRegionUnheardBy keeps a dying region's last moments from a group that the first aggregator is cut from.
func (w *world) loseRegionUnheardBy(unfed []*machine) (session, []int) {
	w.runFor(second)
	mend := w.cutBetween(w.regions[0][:1], unfed)
	w.runFor(4 * second)
	w.cutBetween(w.regions[1], unfed)
	w.runFor(100 * ms)
	w.stopLastRegion()
	mend()
	w.runFor(second)
	return w.writeAll(unfed[1])
}

// Only the other aggregators can tell it that the group is not down.
func TestAnAggregatorThatIsCutFromOneGroupLosesNoneOfItsValues(t *testing.T) {
	direct(t, Chaos, []int{6, 3}, retiring, func(w *world) {
		w.keepsItsOwn(w.loseRegionUnheardBy(w.regions[0][3:]))
	})
}

// A third region that is cut off keeps the logs long, so no restored replica needs a copy.
// Each opens the backlog's gap where its backup ends, which is before the cut.
func TestReplicasThatCatchUpFromACompactedLogLoseNoValue(t *testing.T) {
	direct(t, Chaos, []int{6, 3, 3}, retiring, func(w *world) {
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
