package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A round trip takes the starved machine longer than a pull spans, so it falls further and further behind.
var tooSlowToKeepUp = hunger{gap: 40 * ms, near: 150 * ms, far: 150 * ms}

// farLag returns how far a machine is behind the first region's writes.
func (m *machine) farLag() stamp.Time {
	status := m.node.Status()
	lag, _ := status.ReplicationLag(0)
	return lag
}

func TestAReplicaThatYieldsFallsBehindAloneAndCatchesUp(t *testing.T) {
	starved(t, tooSlowToKeepUp, asItIs, func(w *world, slow *machine, feed func()) {
		if w.keepsUp(slow, 6*second); slow.farLag() < second {
			w.failf("it did not yield, and is only %v behind", slow.farLag().Duration())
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
		if slow.farLag() < second {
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
			if lag := m.farLag(); lag > 600*ms {
				w.failf("%v is %v behind", m, lag.Duration())
			}
		}
	})
}

func TestAStarvedReplicaWaitsForItsPeersReportsAndNotForItsDisk(t *testing.T) {
	starved(t, hunger{gap: 100 * ms, near: 60 * ms}, asItIs, func(w *world, slow *machine, feed func()) {
		defer feed()
		w.runFor(3 * second)
		before := slow.disk.syncs
		if w.runFor(3 * second); slow.disk.syncs-before > 6 {
			w.failf("it synced %d times in 3 s", slow.disk.syncs-before)
		}
	})
}

// The visitor's write is taken while only the sound replica of the second region has its past.
func TestAWriteThatTheCutPassedAYielderForOutlivesItsPastsRegion(t *testing.T) {
	for name, restarts := range map[string]bool{"the sound replica runs on": false, "it is killed too": true} {
		t.Run(name, func(t *testing.T) {
			starved(t, tooSlowToKeepUp, asItIs, func(w *world, slow *machine, feed func()) {
				sound := w.regions[1][2]
				w.runFor(4 * second)
				w.crashFor(w.regions[1][1], 4*second)
				w.runFor(second)
				w.cutPipes(stamp.Never/2, pipesBetween(w.regions[2], w.regions[0])...)
				visitor := w.set(w.regions[2][0], 1, newSession())
				w.runFor(600 * ms)
				taken := w.writeAtOnce(sound, 2, gateway.Op{Kind: gateway.Set}, []session{visitor})
				if len(taken) == 0 || slow.farLag() < second {
					w.failf("%d writes were taken, with the starved replica %v behind", len(taken), slow.farLag().Duration())
				}
				if w.severLastRegion(); restarts {
					w.crashFor(sound, second)
				}
				w.runFor(4 * second)
				feed()
				w.outliveLastRegion(taken)
				if w.expect(nil, w.get(slow, 1, taken[0].session)); w.accepted != 0 {
					w.failf("a loss had to be accepted")
				}
			})
		})
	}
}
