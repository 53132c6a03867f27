package sim

import "testing"

// failOverAtOnce has the dying region's last sessions write before its silence is noticed.
func (w *world) failOverAtOnce() {
	for _, s := range w.dieWhileWritten()[14:16] {
		w.set(w.regions[0][0], 2, s)
	}
	w.runFor(second)
}

func TestAWriteTakenAsItsSessionsRegionDiesIsShown(t *testing.T) {
	expectFailure(t, "a write as a scope's region dies", "get k[2] got w[3], not", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		w.scopeBeyondOutsider()
		w.failOverAtOnce()
		w.shows(w.get(w.regions[0][0], 2, newSession()), w.lastWrite())
	})
}

func TestAPlainReadOfSuchAWriteCostsTheScopeNothing(t *testing.T) {
	expectFailure(t, "a write as a scope's region dies", "[-1], not", Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		_, wrote := w.scopeBeyondOutsider()
		w.failOverAtOnce()
		w.expect(nil, w.ask(plainRead(w.regions[0][0], 2)))
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		w.shows(w.get(w.regions[1][0], 0, newSession()), wrote[0])
	})
}
