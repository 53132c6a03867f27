package sim

import "testing"

func TestACheckpointThatCrashesCutShortIsResumed(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.shards = 4 }, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		_, wrote := w.writeAll(m)
		first := &m.disk.batches[0][0]
		m.checkpoint()
		for range 5 {
			m.stop(ms)
			m.start()
			w.runFor(w.between(0, 2*ms))
		}
		if w.runFor(10 * second); &m.disk.batches[0][0] == first {
			w.failf("%v still has what came before its checkpoint", m)
		}
		stopAll(w.machines)
		startAll(w.machines)
		w.awaitReady()
		w.expectValues(w.machines, wrote)
	})
}
