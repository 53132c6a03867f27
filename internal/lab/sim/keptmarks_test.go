package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Streams, beside restarts that keep the memory.

func (w *world) restartTogether(apart, down stamp.Time) {
	for _, m := range w.machines {
		m.stopAsPlanned()
		w.runFor(apart)
	}
	w.runFor(down)
	for _, m := range w.machines {
		m.start()
		w.runFor(apart)
	}
	w.awaitReady()
	w.runFor(second)
}

func TestAMarkOutlastsARestartOfAllNodesTogether(t *testing.T) {
	for _, apart := range []stamp.Time{0, 5 * ms, 400 * ms} {
		t.Run(fmt.Sprint(apart.Duration()), func(t *testing.T) {
			direct(t, Chaos, []int{6, 3}, twoShards, func(w *world) {
				w.runFor(second)
				out := w.openStream(w.machines[0])
				for _, down := range []stamp.Time{0, 3 * second} {
					w.set(w.machines[0], fare, newSession())
					w.restartTogether(apart, down)
					sync := w.ask(w.sync(w.regions[1][0], newSession(), out))
					w.expect(nil, sync)
					w.expect(nil, w.get(w.regions[1][0], fare, sync.session))
				}
			})
		})
	}
}

// Memory that was filled from a backup is no better than that backup.
func TestAPlannedRestartHidesNoRestoreFromAMark(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		out := w.openStream(w.machines[0])
		backUp(w.machines)
		w.runFor(second)
		w.set(w.machines[0], fare, newSession())
		w.restoreWhole(w.machines)
		for _, m := range w.machines {
			m.start()
			w.runFor(50 * ms)
			m.stopAsPlanned()
		}
		startAll(w.machines)
		w.awaitReady()
		w.runFor(second)
		w.expect(gateway.ErrLost, w.ask(w.sync(w.machines[0], newSession(), out)))
	})
}
