package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func slowCopies(p *plan) { shortGrace(p); p.tuning.CopyBytes = 1 }

// lastRegionAbsent has it join at some time in a run so long that a story must add it.
func lastRegionAbsent(p *plan) { slowCopies(p); p.lateRegion, p.length = true, 1e6*hour }

// submitSet writes a key that the oracle knows nothing of.
func (w *world) submitSet(m *machine, key [][]byte) {
	m.enter()
	m.node.Submit(&gateway.Op{Kind: gateway.Set, Keys: key, Value: []byte("x"), Done: func(*gateway.Op) {}})
	m.leave()
}

// writeOldValues has the first region write each key and many others, and waits until the
// purge line has passed them.
func (w *world) writeOldValues() (resident session, wrote []int) {
	resident, wrote = w.writeAll(w.machines[0])
	for i := range 200 {
		w.submitSet(w.machines[0], numberedKey(i))
	}
	w.runFor(5 * second)
	return resident, wrote
}

// awaitFirstStep runs until a founder has been given some keys.
func (w *world) awaitFirstStep(founder *machine) {
	if !w.runUntil(w.now+recoverWithin, func() bool { return founder.node != nil && founder.node.Status().Replicas[0].Keys > 0 }) {
		w.failf("%v has copied nothing", founder)
	}
}

// addLate adds the last region, which the story's plan has left out.
func (w *world) addLate() (founder *machine) {
	last := len(w.regions) - 1
	w.length = second
	w.addRegion(last)
	w.awaitFirstStep(w.regions[last][0])
	return w.regions[last][0]
}

func TestARegionAddedThroughAnOutageGetsEveryOldKey(t *testing.T) {
	for name, restarts := range map[string]bool{"its founder waits": false, "its founder restarts": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, lastRegionAbsent, func(w *world) {
				resident, wrote := w.writeOldValues()
				founder := w.addLate()
				mend := w.isolateRegion(1)
				if restarts {
					founder.stop(ms)
					founder.start()
				}
				w.runFor(4 * second)
				if !restarts {
					w.expectState(founder, replica.AwaitsNodes)
				}
				mend()
				w.expectCopied(resident, wrote)
			})
		})
	}
}

func TestARegionAddedThroughResetsGetsEveryOldKey(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, lastRegionAbsent, func(w *world) {
		resident, wrote := w.writeOldValues()
		w.addLate()
		for range 8 {
			for _, p := range pipesBetween(w.regions[0], w.regions[1]) {
				p.sever(50 * ms)
			}
			w.runFor(w.between(0, 200*ms))
		}
		w.expectCopied(resident, wrote)
	})
}

func (w *world) expectCopied(resident session, wrote []int) {
	w.awaitReady()
	w.awaitSpread(w.now + recoverWithin)
	for _, m := range w.machines {
		w.shows(w.ask(&call{m: m, keys: []int{0, 1, 2, 3}, session: resident}), wrote...)
	}
}

// The group has lost its disks. To start it without the other region's data would hide all of that.
func TestARecoveryOutlastsAnOutageOfItsSource(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, slowCopies, func(w *world) {
		_, wrote := w.writeOldValues()
		w.destroy(1, 0)
		w.awaitFirstStep(w.regions[1][0])
		mend := w.isolateRegion(1)
		w.runFor(12 * second)
		mend()
		w.expectCopied(newSession(), wrote)
	})
}

func TestASourceThatDiesInMidCopyTakesNoValue(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, lastRegionAbsent, func(w *world) {
		old, dying, added := w.regions[0], w.regions[1], w.regions[2]
		resident, wrote := w.writeOldValues()
		mend := w.cutBetween(old, slices.Concat(dying, added))
		w.runFor(second)
		w.addLate()
		for _, m := range dying {
			m.keptDown = true
			m.stop(ms)
		}
		mend()
		w.edit(1, func(region *topology.Region) { region.Retired = true })
		w.runFor(2 * sealWithin)
		// The checks at the end of a run know only of a last region that is retired.
		w.machines, w.regions = old, w.regions[:1]
		for _, m := range slices.Concat(old, added) {
			w.shows(w.ask(&call{m: m, keys: []int{0, 1, 2, 3}, session: resident}), wrote...)
		}
	})
}

// The founder has data of its own, and so cannot drop the part that it has copied.
func TestARefoundingWhoseSourceDiesInMidCopyKeepsItsValues(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, func(p *plan) { slowCopies(p); p.tuning.LogBytes = 1 }, func(w *world) {
		home := w.regions[0]
		_, wrote := w.writeOldValues()
		for _, m := range home {
			m.beginSync()
		}
		w.runFor(100 * ms)
		for _, m := range home {
			m.cutPower(0)
		}
		w.rebuiltFrom = w.now
		w.destroyed(0, w.groups(0)[0])
		for i := range 200 {
			w.submitSet(w.regions[1][0], numberedKey(i))
		}
		w.runFor(2 * second)
		defer w.cutBetween(home[1:], w.regions[1])() // or the streams would bring the peers level
		startAll(home)
		if !w.runUntil(w.now+recoverWithin, func() bool { return home[0].node.Status().Counters.CopiedBytes > 0 }) {
			w.failf("nothing has been copied")
		}
		w.retire()
		w.runFor(4 * sealWithin)
		w.expectValues(home, wrote)
	})
}
