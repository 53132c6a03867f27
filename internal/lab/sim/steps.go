package sim

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// Many runs shrink the steps of copies and backlogs, so that a few keys take the paths
// of a large store. They then take as many round trips as one too, and for such a
// backlog a second is not promised. So a run that has not caught up by its deadline,
// and fails for that, is repeated twice, and must pass both times:
//
//   - With a server's steps from the healing on, it has the same second.
//   - With its own steps it has smallStepsWithin. The calls that it failed on are made
//     again at the same instant, and judged by their sessions' pasts alone.

const (
	smallStepsWithin = 3 * second
	// lateCount counts the runs that were repeated, and maxLateOdds bounds their share.
	lateCount   = "schedules: late in small steps"
	maxLateOdds = 10_000
)

// repeat says how a run differs from its first attempt.
type repeat struct {
	// healing is the one that was late, counted from 1. It is zero in a first attempt.
	healing   int
	realSteps bool
}

// catchingUp is a run's state in this matter.
type catchingUp struct {
	repeat   repeat
	healings int
	// behind is set while agreement is checked, if the nodes say that they lack writes.
	behind bool
}

// lateInSmallSteps reports whether a run that has failed may have done so for that.
func (w *world) lateInSmallSteps() bool {
	server := node.DefaultTuning()
	return w.behind && (w.tuning.CopyBytes < server.CopyBytes || w.tuning.BacklogStep < server.BacklogStep)
}

// playOrRepeat returns the outcome of a schedule, which play runs from its start.
func playOrRepeat(play func(repeat) *world) Result {
	first := play(repeat{})
	if first.result.Err == nil || !first.lateInSmallSteps() {
		return first.result
	}
	result := first.result
	for _, realSteps := range []bool{true, false} {
		first.logf("REPEAT, with real steps %t", realSteps)
		if err := play(repeat{first.healings, realSteps}).result.Err; err != nil {
			result.Err = fmt.Errorf("%w (repeated with real steps %t)", err, realSteps)
			return result
		}
	}
	result.Err = nil
	result.Counts[lateCount]++
	return result
}

// CheckLateness judges the summed Counts of many runs. If more than a few needed
// repeats, catching up has become slower.
func CheckLateness(counts map[string]int64) error {
	if late, most := counts[lateCount], 1+counts["schedules"]/maxLateOdds; late > most {
		return fmt.Errorf("%d schedules were late in small steps, and at most %d may be", late, most)
	}
	return nil
}

func (w *world) beginCatchingUp() {
	w.healings++
	if w.repeat != (repeat{w.healings, true}) {
		return
	}
	server := node.DefaultTuning()
	w.tuning.CopyBytes, w.tuning.BacklogStep = server.CopyBytes, server.BacklogStep
	for _, m := range w.machines {
		if m.node != nil {
			m.node.SetSteps(&server)
		}
	}
}

// awaitAgreement checks that all nodes agree by convergeBy, and serve every session.
func (w *world) awaitAgreement() {
	w.behind = !w.awaitSpread(w.convergeBy)
	if w.repeat == (repeat{w.healings, false}) {
		w.convergeBy += smallStepsWithin - convergeWithin
		_ = w.disagreement() // nothing is owed yet
		w.serveUsers()
		w.awaitSpread(w.convergeBy)
		w.behind = false
	}
	w.byDeadline(w.disagreement)
	w.serveUsers()
	w.behind = false
}

// hasLonger reports whether the run is past its second, but not yet held to it.
func (w *world) hasLonger() bool { return w.behind && w.repeat == repeat{w.healings, false} }
