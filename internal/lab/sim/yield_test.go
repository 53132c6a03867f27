package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A round trip takes the starved machine longer than a pull spans, so it falls further and further behind.
var tooSlowToKeepUp = hunger{gap: 40 * ms, near: 150 * ms, far: 150 * ms}

// lagOf returns how far a machine's replica is behind a region's writes.
func (m *machine) lagOf(region int) stamp.Time {
	status := m.node.Status()
	lag, _ := status.ReplicationLag(stamp.Region(region))
	return lag
}

func TestAReplicaThatYieldsFallsBehindAloneAndCatchesUp(t *testing.T) {
	starved(t, tooSlowToKeepUp, asItIs, func(w *world, slow *machine, feed func()) {
		if w.keepsUp(slow, 6*second); slow.lagOf(0) < second {
			w.failf("it did not yield, and is only %v behind", slow.lagOf(0).Duration())
		}
		copies := w.copies()
		feed()
		w.keepsUp(slow, second)
		if w.keepsUp(nil, 4*second); w.copies() != copies {
			w.failf("it needed a copy")
		}
	})
}

func TestTheCutPassesAReplicaThatYieldsBesideACrashedOne(t *testing.T) {
	starved(t, tooSlowToKeepUp, asItIs, func(w *world, slow *machine, feed func()) {
		defer feed()
		w.runFor(4 * second)
		w.crashFor(w.regions[1][1], 6*second)
		w.runFor(second)
		for range 40 {
			w.runFor(100 * ms)
			w.visibleBy(w.regions[1][2], 0, 600*ms)
		}
		if slow.lagOf(0) < second {
			w.failf("the starved replica kept up")
		}
	})
}

func TestAGroupThatIsAllStarvedKeepsItsStreams(t *testing.T) {
	starved(t, tooSlowToKeepUp, asItIs, func(w *world, _ *machine, feed func()) {
		defer feed()
		for _, m := range w.regions[1][1:] {
			defer w.starve(m, hunger{gap: tooSlowToKeepUp.gap})()
		}
		w.runFor(6 * second)
		for _, m := range w.regions[1] {
			if lag := m.lagOf(0); lag > 600*ms {
				w.failf("%v is %v behind", m, lag.Duration())
			}
		}
	})
}
