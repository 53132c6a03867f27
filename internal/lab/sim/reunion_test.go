package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// One replica is down, and the other two take a write. The coordinator stops as it replies, and
// its peer's disk goes back to before the write. Only the coordinator's journal has it then,
// and after a loss of power without its commit.
func TestAWriteThatOnlyItsCoordinatorKeptSurvives(t *testing.T) {
	for _, power := range []bool{false, true} {
		for _, earlier := range []bool{false, true} {
			for _, away := range []stamp.Time{0, 2 * second} {
				t.Run(fmt.Sprintf("loses power %t, after another write %t, away for %v", power, earlier, away.Duration()), func(t *testing.T) {
					direct(t, Disaster, []int{3}, syncingAlways, func(w *world) { keepAtTheCoordinator(w, power, earlier, away) })
				})
			}
		}
	}
}

func keepAtTheCoordinator(w *world, power, earlier bool, away stamp.Time) {
	first := w.IntN(3)
	coordinator, restored, stale := w.machines[first], w.machines[(first+1)%3], w.machines[(first+2)%3]
	s := w.setSoon(coordinator, fare).session
	w.runFor(second)
	stale.stop(ms)
	w.runFor(w.between(0, second))
	backUp([]*machine{restored})
	w.runFor(w.between(0, second))
	if earlier { // its commit shows that the restored disk is old
		s = w.set(coordinator, hold, s)
	}
	wrote := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, fare, coordinator, s, nil))
	w.expect(nil, wrote)
	if coordinator.stop(ms); power {
		coordinator.cutPower(0)
	}
	w.restoreWhole([]*machine{restored})
	restored.disk.copied = w.percent(50)
	startAll([]*machine{restored, stale})
	w.after(away, coordinator.start)
	w.readBack(wrote, away+3*second, gateway.ErrTryAgain, gateway.ErrLost)
	w.expectEverywhere(wrote)
}

// readBack has a writer read its key on any node for a while. It must get its write, or one of the refusals.
func (w *world) readBack(wrote *call, span stamp.Time, refusals ...error) {
	for end := w.now + span; w.now < end; w.runFor(ms) {
		if m := pick(w.dice, w.machines...); m.running() {
			read := &call{m: m, keys: wrote.keys, session: wrote.session}
			read.then = func(*call) {
				if !slices.ContainsFunc(refusals, func(err error) bool { return errors.Is(read.op.Err, err) }) {
					w.shows(read, wrote.write.number)
				}
			}
			w.send(read, 0)
		}
	}
}

// The other region has every write, so no moment of the refounding may end their session, or need
// the operator. The second shard has lost no write, and is found out only if tombstones were purged.
func TestARestoreThatDestroysNothingLosesNoSession(t *testing.T) {
	for _, ran := range []stamp.Time{200 * ms, 1200 * ms} {
		t.Run(fmt.Sprint(ran.Duration()), func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, func(p *plan) { p.shards, p.syncAlways = 2, true }, func(w *world) {
				writes, mend, mendThird := w.restoreBehindACut(ran)
				mendThird() // its audit may end before the others find the fork
				w.after(pick(w.dice, 0, w.between(0, 600*ms)), mend)
				w.readBack(writes[1], 5*second, gateway.ErrTryAgain)
				w.expectEverywhere(writes...)
			})
		})
	}
}

// restoreBehindACut returns a write from before the backup, one of the history that ran after it,
// and one of the new. The third node's link to the other region is mended apart.
func (w *world) restoreBehindACut(ran stamp.Time) (writes []*call, mend, mendThird func()) {
	east := w.regions[0]
	kept := w.setSoon(east[0], hold)
	w.takeBackup(east)
	w.awaitReady()
	w.runFor(ran + w.between(0, second))
	wrote := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, fare, east[0], w.setSoon(east[0], fare).session, nil))
	w.runFor(200 * ms)
	mend, mendThird = w.cutBetween(east[:2], w.regions[1]), w.cutBetween(east[2:], w.regions[1])
	w.restoreWhole(east)
	markCopied(east)
	startAll(east[:2])
	w.runFor(3 * second)
	startAll(east)
	w.endWait(east[0])
	young := w.setSoon(east[0], cancelled)
	w.runFor(second + w.between(0, second))
	return []*call{kept, wrote, young}, mend, mendThird
}

// Only the third replica knows how much of the earlier history the other region had.
func TestARestartBeforeAReunionNeedsNoOperator(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, func(p *plan) { p.shards, p.syncAlways = 2, true }, func(w *world) {
		w.control.away = true
		writes, mend, mendThird := w.restoreBehindACut(1200 * ms)
		mendThird()
		w.runFor(w.between(300*ms, 600*ms))
		mend()
		w.runFor(w.between(0, 300*ms))
		w.crashFor(w.regions[0][2], 10*ms)
		w.runFor(5 * second)
		w.expectEverywhere(writes...)
	})
}

// New grants would stop the group for good, if its region's Raft group was restored too.
func TestAGroupThatHasYetToGatherAsksForNoNewGrants(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		east := w.regions[0]
		w.runFor(second)
		backUp(east)
		defer w.isolateRegion(0)()
		w.restoreWhole(east)
		for _, m := range east {
			m.disk.whole = false
			m.start()
		}
		founder := func() node.ReplicaStatus { return east[0].node.Status().Replicas[0] }
		if !w.runUntil(w.now+recoverWithin, func() bool { return founder().Refounding }) || founder().State != replica.Waiting {
			w.failf("the founder says %+v", founder())
		}
	})
}
