package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// rebootWithTwoBack has every machine out for 20 s. The first two to return have only their wall clocks.
func (w *world) rebootWithTwoBack(first stamp.Time) {
	w.runFor(2 * second)
	rebootAll(w.machines)
	stepClocks(w.machines[:1], first)
	w.runFor(20 * second)
	startAll(w.machines[:2])
	w.runFor(8 * second)
}

func TestOneWrongClockChangesNoOutageAfterAReboot(t *testing.T) {
	for name, c := range map[string]struct {
		before, after stamp.Time
		waits         bool
	}{
		"it was slow before":            {before: -10 * second, after: -10 * second},
		"it was fast before":            {before: hour, after: hour},
		"the journals refute it":        {after: -hour},
		"it lost part of the outage":    {after: -10 * second, waits: true},
		"it is fast, which looks alike": {after: 10 * second, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				stepClocks(w.machines[:1], c.before)
				w.rebootWithTwoBack(c.after)
				for _, m := range w.machines[:2] {
					if status := m.node.Status(); status.Stranded != c.waits || status.Ready == c.waits {
						w.failf("%v: ready %t, stranded %t", m, status.Ready, status.Stranded)
					}
				}
				startAll(w.machines[2:])
				w.awaitReady()
				w.expectTime(0)
			})
		})
	}
}

func TestATrustedClockSettlesWhatTwoDisagreeOn(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.machines[1].trustsClock = true
		w.rebootWithTwoBack(-10 * second)
		w.set(w.machines[0], 0, newSession())
		startAll(w.machines[2:])
		w.awaitReady()
		w.expectTime(0)
	})
}
