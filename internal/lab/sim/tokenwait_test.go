package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The write is 70 ms away, so its read is hedged, and either replica may answer first.
func TestAHedgedReadReportsItsWholeWait(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		for i := range 60 {
			session := newSession()
			if i >= 30 { // only a newcomer waits for the floor first
				session = w.get(w.regions[2][0], 1, session).session
				w.runFor(200 * ms)
			}
			session = w.set(w.regions[0][0], 0, session)
			w.runFor(20*ms + stamp.Time(i%30)*ms)
			read, asked, answered := &call{m: w.regions[2][i%3], keys: []int{0}, session: session}, w.now, stamp.Time(0)
			read.then = func(*call) { answered = w.now }
			w.send(read, 0)
			w.runFor(200 * ms)
			w.expect(nil, read)
			if took, waited := answered-asked, read.op.TokenWait; waited < took-5*ms || waited > took+ms {
				w.failf("%v took %v, and reports a wait of %v", read, took.Duration(), waited.Duration())
			}
		}
	})
}
