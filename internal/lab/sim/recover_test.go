package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write on the spared shard depends on the lost one, so the group hides its values.
func TestALossThatHidesValuesEndsItsWritersSession(t *testing.T) {
	for name, regions := range map[string][]int{"in one region": {6}, "behind a cut": {6, 3}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, regions, twoShards, func(w *world) {
				spared := w.machines[0]
				w.runFor(second)
				mend := func() {}
				if len(regions) > 1 {
					mend = w.isolateRegion(1)
					w.runFor(4 * second) // the links time out
				}
				writer := w.set(spared, sparedKey, w.set(spared, doomedKey, newSession()))
				w.runFor(200 * ms)
				doomed := w.machines[3:6]
				restore(doomed)
				w.destroyed(0, w.groups(0)[doomedKey])
				w.rebuiltFrom = w.now
				w.giveUp(0, w.groups(0)[doomedKey], doomed)
				startAll(doomed)
				w.runFor(4 * second)
				if len(regions) > 1 {
					w.expectState(doomed[0], replica.AwaitsNodes)
					mend()
					w.awaitReady()
					w.runFor(second)
				}
				w.expectState(doomed[0], replica.Active)
				w.expect(gateway.ErrLost, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, sparedKey, spared, writer, nil)))
				w.set(spared, sparedKey, newSession())
			})
		})
	}
}

// The other region has yet to hear of the loss when it takes a write whose ID is from before that.
func TestALossHidesNothingThatWasWrittenWhileItsGroupWasDown(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		east, west := w.regions[0], w.regions[1][0]
		w.set(east[0], 0, newSession())
		w.runFor(second)
		away := w.regions[1][2:] // so the inquest cannot clear the group
		stopAll(away)
		w.control.away = true
		for _, m := range east {
			m.stop(ms)
			m.disk.whole = false
		}
		w.rebuiltFrom = w.now
		w.destroyed(0, w.groups(0)[0])
		startAll(east)
		w.runFor(4 * second)
		id := stamp.Version{Time: west.clock(), Rand: 1}
		w.set(west, 1, newSession())
		w.runFor(second)
		w.giveUp(0, w.groups(0)[0], nil)
		w.awaitState(east[0], replica.Active)
		mend := w.isolateRegion(0)
		w.runFor(second)
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 2, west, newSession(), nil)))
		mend()
		startAll(away)
		w.runFor(5 * second)
		w.expectValues(w.machines, []int{oracle.Miss, w.lastWrite() - 1, w.lastWrite(), oracle.Miss})
	})
}

// The operator's word reaches a restored Raft group, whose map then gives way to the lost history's.
func TestAGroupOutlivesTheGrantsOfARestoredMap(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("the group has started again: ", late), func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
				east, groups := w.regions[0], slices.Clone(w.groups(0))
				w.runFor(second)
				backUp(east)
				mend := w.cutBetween(east, w.regions[1][2:])
				mendPair := w.cutBetween(east[:1], east[2:])
				w.restoreWhole(east)
				for _, m := range east {
					m.disk.whole = false
					m.start()
				}
				w.giveUp(0, groups[0], east)
				w.runFor(second)
				if late {
					mendPair()
					w.awaitReady()
				}
				w.edit(0, func(region *topology.Region) { region.Groups, region.Founding = groups, false })
				w.runFor(100 * ms)
				if mend(); !late {
					mendPair()
				}
				w.awaitReady()
				for i, place := range groups[0] {
					if !w.serves(place.Holder, 0, i) {
						w.failf("replica %d does not count as serving", i)
					}
				}
			})
		})
	}
}

// Two replicas of an idle group in the other region are gone. Nothing depends on what they may have had.
func TestALossElsewhereEndsNoSessionThatNeededNothingOfIt(t *testing.T) {
	direct(t, Disaster, []int{3, 6}, twoShards, func(w *world) {
		home, doomed := w.machines[0], w.regions[1][3:5]
		w.runFor(second)
		resident, wrote := w.writeAll(home)
		w.runFor(second)
		mend := w.cutBetween(w.regions[1][3:], w.regions[0])
		mendThird := w.cutBetween(doomed, w.regions[1][5:])
		w.runFor(4 * second) // the links time out
		loser := w.set(doomed[0], doomedKey, newSession())
		restore(doomed)
		mend()
		mendThird()
		w.restartDamaged(doomed)
		w.runFor(second)
		for range 3 {
			// Each takes on a time of the other region's new history.
			w.set(w.regions[1][0], sparedKey, newSession())
			wrote[sparedKey] = w.lastWrite()
			w.runFor(second)
			for range 2 {
				read := w.ask(&call{m: home, keys: []int{0, 1, 2, 3}, session: resident})
				w.shows(read, wrote...)
				resident = read.session
			}
			loser = w.get(home, sparedKey, loser).session
			w.expect(gateway.ErrLost, w.get(home, doomedKey, loser))
		}
		stopAll(w.regions[0])
		startAll(w.regions[0])
		w.awaitReady()
		w.runFor(second)
		loser = w.get(home, sparedKey, loser).session
		w.expect(gateway.ErrLost, w.get(home, doomedKey, loser))
	})
}
