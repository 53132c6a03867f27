package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// No replica ever had the lost history, so no fork is found. A session has carried a time
// of it to the other region, and written there.
func TestARestoreThatOnlyADependentWriteShows(t *testing.T) {
	for name, story := range map[string]struct {
		copied, startsCutOff bool
		// inTouch is how long the other region hears the group go on after the backup.
		// After much longer, a purge of tombstones would give the disks away.
		inTouch stamp.Time
	}{
		"copied files":                {copied: true},
		"whole volumes":               {inTouch: 800 * ms},
		"whole volumes, in a new cut": {inTouch: 800 * ms, startsCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, twoShardsOverlookingCuts, func(w *world) {
				east, west := w.regions[0], w.regions[1]
				old := w.set(east[0], doomedKey, newSession())
				kept := w.lastWrite()
				w.runFor(second)
				backUp(east)
				w.runFor(story.inTouch)
				mend := w.isolateRegion(0)
				w.runFor(800 * ms)
				w.set(west[0], sparedKey, w.set(east[0], doomedKey, old))
				w.runFor(4 * second) // the links time out
				w.restoreWhole(east)
				if story.copied {
					markCopied(east)
				}
				if startAll(east); story.startsCutOff {
					w.runFor(3 * second)
				}
				mend()
				w.control.away = true
				for range 300 {
					w.runFor(20 * ms)
					w.follow(pick(w.dice, w.machines...)) // the oracle judges it
				}
				w.expectState(east[0], replica.AwaitsOperator)
				w.shows(w.get(west[0], doomedKey, newSession()), kept)
				w.acceptLossAndExpectMisses()
			})
		})
	}
}

// The other region hears nothing of the doomed shard after the snapshots, or hears it late.
// Such a write is either refused, or gives the restore away.
func TestADependentWriteShowsARestoreThoughItsShardWasNotHeard(t *testing.T) {
	for name, fault := range map[string]func(*world) (mend func()){
		"one group is cut off": func(w *world) func() { return w.cutBetween(w.regions[0][3:], w.regions[1]) },
		"the links lag":        func(w *world) func() { return w.lagGradually(pipesBetween(w.regions[0], w.regions[1])) },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Disaster, []int{6, 6}, func(p *plan) { twoShards(p); syncingAlways(p) }, func(w *world) {
				east, west := w.regions[0], w.regions[1]
				old := w.set(east[3], doomedKey, newSession())
				w.runFor(second)
				mend := fault(w)
				backUp(east)
				w.runFor(800 * ms)
				w.ask(w.issue(gateway.Op{Kind: gateway.Set}, sparedKey, west[0], w.set(east[3], doomedKey, old), nil))
				mendAll := w.isolateRegion(0)
				w.runFor(2 * second) // the links time out
				w.restoreWhole(east)
				mend()
				mendAll()
				startAll(east)
				w.control.away = true
				for range 100 {
					w.runFor(50 * ms)
					w.follow(pick(w.dice, w.machines...)) // the oracle judges it
				}
				w.control.away = false
			})
		})
	}
}

// lagGradually delays links by 2 s, with no moment of silence.
func (w *world) lagGradually(pipes []*pipe) (mend func()) {
	setLag := func(lag stamp.Time) {
		for _, p := range pipes {
			p.lag = lag
		}
	}
	for lag := stamp.Time(0); lag < 2*second; lag += 2 * ms {
		setLag(lag)
		w.runFor(4 * ms)
	}
	return func() { setLag(0) }
}

// The backup is made in the cut, so nothing could ever show that the group went on after it.
func TestNoWriteDependsOnWhatOnlyACutOffRegionHas(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, twoShards, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		old := w.set(east[0], doomedKey, newSession())
		kept := w.lastWrite()
		w.runFor(second)
		mend := w.isolateRegion(0)
		w.runFor(4 * second) // the links time out
		backUp(east)
		w.runFor(2 * second)
		lost := w.set(east[0], doomedKey, old)
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, sparedKey, west[0], lost, nil)))
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Del}, sparedKey, west[0], lost, nil)))
		w.restoreWhole(east)
		startAll(east)
		mend()
		w.awaitReady()
		w.runFor(3 * second)
		for _, m := range w.machines {
			w.shows(w.follow(m), kept)
		}
	})
}

// dependOnNow makes a write on the spared shard that depends on the present moment.
func (w *world) dependOnNow(m *machine) {
	w.set(m, sparedKey, w.set(m, sparedKey, newSession()))
}

func (w *world) acceptLossAndExpectMisses() {
	w.control.away = false
	w.awaitReady()
	w.runFor(2 * second)
	for _, m := range w.machines {
		w.shows(w.follow(m), oracle.Miss)
	}
}

// wipe kills machines of the last region and empties their disks. No operator acts unasked.
func (w *world) wipe(machines []*machine) {
	w.control.away = true
	restore(machines)
	w.rebuiltFrom = w.now
	r := len(w.regions) - 1
	for _, g := range w.groups(r) {
		if _, _, ok := g.Find(machines[0].id); ok {
			w.destroyed(r, g)
		}
	}
}

func TestLostDisksThatNothingDependsOnTakeNoValues(t *testing.T) {
	for _, nodes := range [][]int{{3}, {3, 3}, {3, 6}} {
		for spared := range 3 {
			t.Run(fmt.Sprint(nodes, " sparing ", spared), func(t *testing.T) {
				direct(t, Disaster, nodes, twoShards, func(w *world) {
					if len(nodes) > 1 {
						w.load(w.machines[0], 8, 5*ms)
					}
					_, wrote := w.writeAll(w.darkRegion()[0])
					w.runFor(second + w.between(0, second))
					pair := slices.Delete(slices.Clone(w.darkRegion()[:3]), spared, spared+1)
					w.wipe(pair)
					startAll(pair)
					w.awaitReady()
					w.runFor(2 * second)
					w.expectValues(w.machines, wrote)
				})
			})
		}
	}
}

func TestTheOperatorsWordHidesNothingThatNoWriteDependsOn(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, twoShards, func(w *world) {
		_, wrote := w.writeAll(w.darkRegion()[0])
		w.runFor(second)
		w.wipe(w.darkRegion())
		w.giveUp(1, w.groups(1)[0], w.darkRegion())
		startAll(w.darkRegion())
		w.awaitReady()
		w.runFor(2 * second)
		w.expectValues(w.machines, wrote)
	})
}

// The pair takes a write that nobody else gets. Its session may have written elsewhere since.
func TestTwoLostDisksWaitForEveryRegionAndThenForTheOperator(t *testing.T) {
	for _, depended := range []bool{false, true} {
		t.Run(fmt.Sprint("a write depends on them: ", depended), func(t *testing.T) {
			direct(t, Disaster, []int{3, 3}, twoShardsOverlookingCuts, func(w *world) {
				east, pair, third := w.regions[0], w.darkRegion()[:2], w.darkRegion()[2:]
				old, wrote := w.writeAll(pair[0])
				w.runFor(second)
				mend, mendThird := w.isolateRegion(1), w.cutBetween(pair, third)
				w.runFor(4 * second) // the links time out
				lost := w.set(pair[0], doomedKey, old)
				if depended {
					w.set(east[0], sparedKey, lost)
				}
				w.wipe(pair)
				mendThird()
				startAll(pair)
				w.runFor(8 * second)
				w.expectState(pair[0], replica.AwaitsNodes)
				mend()
				w.runFor(5 * second)
				w.expectValues(east, wrote)
				if depended {
					w.expectState(pair[0], replica.AwaitsOperator)
					w.acceptLossAndExpectMisses()
					return
				}
				w.expectValues(w.machines, wrote)
				w.expect(gateway.ErrLost, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, sparedKey, east[0], lost, nil)))
			})
		})
	}
}

// Every shard's last writes depend on times near the end of the others' disks.
func TestMovedDirectoriesOfABusyRegionNeedNoOperator(t *testing.T) {
	direct(t, Chaos, []int{6, 3}, twoShards, func(w *world) {
		east := w.regions[0]
		w.runFor(second + w.between(0, second))
		s, _ := w.writeAll(east[0])
		_, wrote := w.writeAll(east[0])
		w.set(w.regions[1][0], sparedKey, w.get(east[0], doomedKey, s).session)
		wrote[sparedKey] = w.lastWrite()
		stopAll(east)
		markCopied(east)
		w.runFor(second)
		startAll(east)
		w.runFor(5 * second)
		w.expectValues(w.machines, wrote)
	})
}
