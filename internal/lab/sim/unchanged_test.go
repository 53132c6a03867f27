package sim

import "testing"

func TestReadsOfUnchangedKeysLeaveTheTokenAlone(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(*plan) {}, func(w *world) {
		here, there := w.regions[0], w.regions[1][0]
		w.set(there, 1, w.set(here[0], 0, newSession()))
		w.runFor(2 * second)
		told := w.get(here[0], 0, newSession()).session
		for i := range 9 {
			w.set(there, 3, newSession())
			w.runFor(100 * ms)
			if c := w.get(here[i/3], i%3, told); c.op.Err != nil || c.session.token != told.token {
				w.failf("%v moved the token: %v", c, c.op.Err)
			}
		}

		w.set(here[0], 0, newSession())
		w.runFor(second)
		c := w.get(here[0], 0, told)
		if w.shows(c, w.lastWrite()); c.session.token == told.token {
			w.failf("%v left the token as it was", c)
		}
	})
}

// The store's one time for a key stands for every region, and a writer's token has only its own so far.
func TestRereadingAnOwnWriteLeavesTheTokenAlone(t *testing.T) {
	expectFailure(t, "a stream that rereads a fresh key", "moved the token", Chaos, []int{3, 3}, func(*plan) {}, func(w *world) {
		m := w.regions[0][0]
		told := w.get(m, 0, w.set(m, 0, newSession())).session
		w.runFor(second)
		if c := w.get(m, 0, told); c.session.token != told.token {
			w.failf("%v moved the token", c)
		}
	})
}
