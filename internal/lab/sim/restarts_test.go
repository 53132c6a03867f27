package sim

import "testing"

// The view of such a snapshot is a time in the outage, which the token must not take on.
func TestASnapshotThatWaitsForARestartLeavesASoundToken(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		s := w.set(east[0], hold, w.set(west[0], fare, newSession()))
		s = w.get(east[0], hold, s).session
		w.runFor(20 * ms)
		stopAll(west)
		w.runFor(second)
		startAll(west)
		var served []session
		for deadline := w.now + recoverWithin; len(served) == 0 && w.now < deadline; w.runFor(2 * ms) {
			w.send(&call{m: pick(w.dice, west...), keys: []int{fare, hold}, session: s, then: func(c *call) {
				if c.op.Err == nil {
					served = append(served, c.session)
				}
			}}, 0)
		}
		if len(served) == 0 {
			w.failf("no snapshot was served")
		}
		w.awaitReady()
		w.runFor(second)
		for _, s := range served {
			w.expect(nil, w.get(pick(w.dice, w.machines...), fare, s))
		}
	})
}

// A third region is cut off, so the audit of the first restart is still open at the second.
// Horizons elsewhere reach the last watermark that was sent, which no disk of its region shows.
func TestASecondRestartDuringAnAuditRefusesNoHorizon(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.set(east[0], fare, newSession())
		w.runFor(second)
		mend := w.isolateRegion(2)
		for range 4 {
			for range 20 + w.IntN(10) {
				w.set(west[0], hold, newSession())
				w.runFor(ms)
			}
			stopAll(west)
			w.runFor(second)
			s := w.get(east[0], fare, newSession()).session
			startAll(west)
			w.runFor(3 * second)
			w.expect(nil, w.get(east[0], fare, s))
		}
		mend()
	})
}
