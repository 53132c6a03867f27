package sim

import (
	"errors"
	"strings"
	"testing"
)

// These stories show bugs that are still open, and that docs/reference/known-issues.md describes.

// expectFailure passes while some timing of a story fails in the way that is known, and none in another.
func expectFailure(t *testing.T, issue, known string, scenario Scenario, nodes []int, adjust func(*plan), script func(*world)) {
	t.Parallel()
	shown := false
	for seed := range *storySeeds {
		switch err := playStory(seed, scenario, nodes, adjust, script); {
		case err == nil:
		case errors.Is(err, errNoSwitches):
			t.Skip(err)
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

// The copies may as well be backups, and the time one of a history that they lack.
func TestATimeThatOnlyALostDiskShowedIsServedFromMovedDirectories(t *testing.T) {
	expectFailure(t, "needless LOST", "needless LOST", Chaos, []int{3}, asItIs, func(w *world) {
		last := w.machines[0]
		w.runFor(second)
		w.cutPipes(200*ms, pipesBetween(w.machines[:1], w.machines)...)
		w.cutPipes(200*ms, pipesBetween(w.machines[1:], w.machines[1:])...)
		w.runFor(150 * ms)
		read := w.get(last, fare, newSession())
		stopAll(w.machines)
		restore(w.machines[:1])
		markCopied(w.machines[1:])
		w.runFor(second)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expect(nil, w.get(last, fare, read.session))
	})
}
