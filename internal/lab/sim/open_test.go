package sim

import (
	"strings"
	"testing"
)

// These stories show bugs that are still open, and that the README's known issues describe.

// expectFailure passes while some timing of a story fails in the way that is known, and none in another.
func expectFailure(t *testing.T, issue, known string, scenario Scenario, nodes []int, adjust func(*plan), script func(*world)) {
	t.Parallel()
	shown := false
	for seed := range *storySeeds {
		switch err := playStory(seed, scenario, nodes, adjust, script); {
		case err == nil:
		case strings.Contains(err.Error(), known):
			shown = true
			t.Logf("expected to fail, for the known issue %q: %v", issue, err)
		default:
			t.Errorf("timing %d fails in another way: %v", seed, err)
		}
	}
	if !shown {
		t.Error("this passes now, so make it an ordinary test")
	}
}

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

func TestTwoOldDisksShowNoReplacedValueToANewSession(t *testing.T) {
	expectFailure(t, "restored disks", "the replaced value", Disaster, []int{3}, asItIs, func(w *world) {
		_, replaced := w.passOldDisksForPower()
		if read := w.ask(&call{m: w.machines[0], keys: []int{fare, hold}, session: newSession()}); read.got[0] == replaced && read.got[1] >= 0 {
			w.failf("a write is shown beside the replaced value")
		}
	})
}
