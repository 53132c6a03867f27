package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestFarCopiesHandOverUnderSteadyWrites(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.tuning.LogBytes, p.tuning.CopyBytes = 1, 300 }, func(w *world) {
		copies := func() (n uint64) {
			for _, m := range w.machines {
				n += m.node.Status().Counters.Copies
			}
			return n
		}
		behind := func(m *machine) bool {
			status := m.node.Status()
			status.Cut[m.region] = stamp.Never
			status.Cut.Limit(&status.Seats[0].Watermark)
			return slices.Min(status.Cut[:len(w.regions)]) < status.Now-300*ms
		}
		for _, m := range w.machines {
			w.load(m, 300, 6*ms)
		}
		mend := w.isolateRegion(2)
		w.runFor(1200 * ms)
		mend()
		before := copies()
		// Copies must end for good, with the writes still going on.
		last, lastAt := before, w.now
		if !w.runUntil(w.now+8*second, func() bool {
			if n := copies(); n != last || slices.ContainsFunc(w.machines, behind) {
				last, lastAt = n, w.now
			}
			return w.now-lastAt > 2*second
		}) || last == before {
			w.failf("the regions are not back on their streams after %d copies", last-before)
		}
		for _, m := range w.machines {
			if kept := m.node.Status().LogBytes; kept > 32<<10 {
				w.failf("%v still keeps %d bytes of logs", m, kept)
			}
		}
	})
}

// The direction that was not cut delivers until its connection times out, which
// may be long after the cut's first second.
func TestOneWayCutWhoseOtherDirectionDiesLate(t *testing.T) {
	direct(t, Partition, []int{3, 3, 3}, asItIs, func(w *world) {
		w.cutAt = w.now
		pipes := pipesBetween(w.regions[1], w.regions[2])
		for _, p := range pipes {
			p.cuts++
			w.undoAfter(recoverWithin, func() {
				p.cuts--
				p.dial()
			})
		}
		w.runFor(w.between(second, 2*second))
		for _, p := range pipes {
			p.sever(10 * ms)
		}
		for range 5 {
			wrote := w.set(pick(w.dice, w.regions[2]...), 0, newSession())
			w.runFor(w.journey(2, 1))
			w.get(pick(w.dice, w.regions[1]...), 0, wrote)
		}
	})
}
