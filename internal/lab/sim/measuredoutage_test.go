package sim

import "testing"

func TestOneSlowClockShortensNoOutage(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stepClocks(w.machines[:1], -hour)
		w.runFor(2 * second)
		offset := w.machines[1].clock() - w.now
		stopAll(w.machines)
		w.runFor(8 * second)
		startAll(w.machines[:2])
		w.runFor(8 * second)
		startAll(w.machines[2:])
		w.awaitReady()
		if behind := offset - (w.machines[1].clock() - w.now); behind > maxTTLShift {
			w.failf("cluster time lost %v", behind.Duration())
		}
	})
}
