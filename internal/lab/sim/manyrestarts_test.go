package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// restartOften returns a session from before each of more restarts than pings tell of.
func (w *world) restartOften(victims []*machine, down stamp.Time) (sessions []session) {
	for range wire.MaxRestarts + 12 {
		w.runFor(200 * ms)
		sessions = append(sessions, w.setSoon(w.machines[0], fare).session)
		w.runFor(200 * ms)
		stopAll(victims)
		w.runFor(down)
		startAll(victims)
		w.awaitReady()
	}
	w.runFor(3 * second)
	return sessions
}

func TestACrashLoopOfTwoReplicasEndsNoSession(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for _, s := range w.restartOften(w.machines[1:], second) {
			w.expect(nil, w.get(pick(w.dice, w.machines...), fare, s))
		}
	})
}

func TestAnIdleSessionOutlivesManyRestarts(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		sessions := w.restartOften(w.machines, 0)
		w.machines[0].checkpoint()
		w.runFor(second)
		w.crashFor(w.machines[0], ms)
		w.runFor(second)
		restore(w.machines[2:])
		startAll(w.machines)
		w.awaitReady()
		stepClocks(w.machines, hour)
		w.runFor(10 * second)
		w.expectTime(hour)
		for _, s := range sessions {
			for _, m := range w.machines {
				w.expect(nil, w.get(m, fare, s))
			}
		}
	})
}
