package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The stream that would carry the shard's backlog stays cut, so the other two
// replicas copy, and have nobody but their own streams to go on from.
func TestAStreamDoesNotStandByAfterACopy(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) {
		p.tuning.LogBytes, p.tuning.ShareBytes, p.wan[0][1], p.wan[1][0] = 1, 1, 70*ms, 70*ms
	}, func(w *world) {
		w.awaitSpread(w.now + second)
		defer w.cutBetween(w.regions[0][:1], w.regions[1])()
		mend := w.isolateRegion(1)
		w.load(w.regions[0][1], 4, 10*ms)
		w.runFor(3 * second)
		mend()
		m := w.regions[1][1]
		lag := func() stamp.Time { return m.clock() - m.node.Status().Replicas[0].Watermark[0] }
		if !w.runUntil(w.now+convergeWithin, func() bool { return lag() < 200*ms }) {
			w.failf("%v has not copied a second after healing", m)
		}
		// The stream takes over a round trip after the copy.
		if w.runUntil(w.now+second, func() bool { return lag() > 400*ms }) {
			w.failf("%v fell behind again after its copy", m)
		}
	})
}
