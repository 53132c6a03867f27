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
				if !c.waits {
					w.endWait(w.machines[0])
				}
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
		w.endWait(w.machines[0])
		w.set(w.machines[0], 0, newSession())
		startAll(w.machines[2:])
		w.awaitReady()
		w.expectTime(0)
	})
}

// expectTimeAt is expectTime(0) for one machine, before any leap to the wall clocks can have mended it.
func (w *world) expectTimeAt(m *machine) {
	if off := m.clock() - epoch - w.now; !m.node.Status().Ready || max(off, -off) > maxTTLShift {
		w.failf("%v does not serve, or is off by %v", m, off.Duration())
	}
}

func TestAClockThatARebootPutRightChangesNoOutage(t *testing.T) {
	for _, before := range []stamp.Time{10 * second, -10 * second} {
		t.Run(before.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				stepClocks(w.machines[:1], before)
				w.rebootWithTwoBack(0)
				w.endWait(w.machines[1])
				w.expectTimeAt(w.machines[1])
				startAll(w.machines[2:])
			})
		})
	}
}

func TestATrustedClockGivesTheTimeBehindACut(t *testing.T) {
	for name, c := range map[string]struct{ ownBefore, peerAfter stamp.Time }{
		"a peer's is slow":      {peerAfter: -10 * second},
		"a peer's is fast":      {peerAfter: hour},
		"it has been put right": {ownBefore: 10 * second},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, slowHeartbeat, func(w *world) {
				west := w.regions[1]
				stepClocks(west[:1], c.ownBefore)
				w.runFor(2 * second)
				defer w.isolateRegion(1)()
				rebootAll(west)
				stepClocks(west[:1], 0)
				stepClocks(west[1:2], c.peerAfter)
				w.runFor(20 * second)
				west[0].trustsClock = true
				startAll(west)
				w.endWait(west[0])
				w.awaitReady()
				for _, m := range west {
					w.expectTimeAt(m)
				}
			})
		})
	}
}

// Hardware clocks keep only seconds through a reboot, so neither node can tell which is right.
func TestASlightlySlowClockShortensNoReboot(t *testing.T) {
	for name, before := range map[string]stamp.Time{"it was slow before": -800 * ms, "the reboot set it back": 0} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				stepClocks(w.machines[:1], before)
				w.rebootWithTwoBack(-800 * ms)
				if before == 0 && !w.machines[1].node.Status().Stranded {
					w.failf("two clocks that disagree have not waited for the third")
				}
				startAll(w.machines[2:])
				w.awaitReady()
				w.expectTime(0)
			})
		})
	}
}
