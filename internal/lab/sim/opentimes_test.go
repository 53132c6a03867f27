package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// These stories show time limits that are still missed; see open_test.go.

// limitIntake has each node take only so many bytes a second, from all its links together.
func (w *world) limitIntake(rate int64) {
	freeAt := map[*machine]stamp.Time{}
	w.tap = func(p *pipe, frames []byte) {
		freeAt[p.to] = max(freeAt[p.to], w.now) + second*stamp.Time(len(frames))/stamp.Time(rate)
		p.lag = freeAt[p.to] - w.now
	}
}

// The share for repair goes by a machine's cores and load, and not by what its node gets through.
func TestNoResidentWaitsForAHealingThatOutrunsItsNode(t *testing.T) {
	const intake = 400 << 10
	wholeShare := func(p *plan) { twoShards(p); p.tuning.RepairRate = intake }
	expectFailure(t, "calls while a cut heals", "a resident is harmed", Chaos, []int{3, 3}, wholeShare, func(w *world) {
		w.runFor(second)
		w.healBeside(4000, func() { w.limitIntake(intake) })
	})
}

func TestASlowNodeDelaysNoWrite(t *testing.T) {
	const lag = 3 * ms
	quickDisks := func(p *plan) { p.syncTime = 200 }
	expectFailure(t, "a slow node", "waited for the slow node", Chaos, []int{3}, quickDisks, func(w *world) {
		w.runFor(second)
		for _, p := range pipesBetween(w.machines, w.machines[2:]) {
			p.lag = lag
		}
		w.runFor(second)
		began := w.now
		write := w.issue(gateway.Op{Kind: gateway.Set}, 0, w.machines[0], newSession(), nil)
		write.then = func(*call) {
			if w.now-began >= lag {
				w.failf("a write waited for the slow node, and took %v", (w.now - began).Duration())
			}
		}
		w.send(write, 0)
		w.runFor(second)
	})
}

func TestABacklogCrossesANarrowLinkWithinASecond(t *testing.T) {
	farApart := func(p *plan) { smallSteps(p); p.wan[0][1], p.wan[1][0] = 112*ms, 112*ms }
	expectFailure(t, "convergence", "writes after", Chaos, []int{3, 3}, farApart, func(w *world) {
		w.runFor(second)
		narrow(pipesBetween(w.regions[0], w.regions[1]))
		mend := w.isolateRegion(1)
		w.pileUp(0, 4000)
		mend()
		w.runFor(convergeWithin)
		w.visibleBy(w.regions[1][0], 0, convergeWithin)
	})
}

func TestSlowSyncsRefuseNoRead(t *testing.T) {
	expectFailure(t, "a shared disk", "gave TRYAGAIN", Chaos, []int{3}, syncingAlways, func(w *world) {
		w.runFor(second)
		for _, m := range w.machines {
			m.disk.slowTill, m.disk.slowSync = w.now+2*second, 150*ms
		}
		w.send(w.issue(gateway.Op{Kind: gateway.Set}, 0, w.machines[1], newSession(), nil), 0)
		for range 50 {
			w.runFor(20 * ms)
			w.expect(nil, w.ask(plainRead(w.machines[0], 0)))
		}
	})
}

func TestABurstOnALinkRefusesNoSessionThatChangesRegion(t *testing.T) {
	expectFailure(t, "a burst on an idle link", "gave TRYAGAIN", Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		for _, p := range pipesBetween(w.regions[0], w.regions[1]) {
			w.throttle(p, 10_000)
		}
		for i := range 30 {
			w.machines[0].submit(&gateway.Op{Kind: gateway.Set, Keys: numberedKey(i), Value: []byte(testutil.Noise("x", 100_000)), Done: func(*gateway.Op) {}})
		}
		s := w.set(w.machines[0], 0, newSession())
		w.runFor(w.wan[0][1])
		w.expect(nil, w.get(w.regions[1][0], 0, s))
	})
}

// The answers to the calls that it forwards queue behind its copies.
func TestAWipedNodeServesItsClientsWhileItCopies(t *testing.T) {
	expectFailure(t, "calls while a node is rebuilt", "a resident is harmed", Chaos, []int{3}, twoShards, func(w *world) {
		wiped := w.machines[:1]
		w.runFor(second)
		_, _ = w.setMany(wiped[0], 2000, 500, 0, 10)
		w.runFor(second)
		restore(wiped)
		w.limitIntake(400 << 10)
		startAll(wiped)
		w.runFor(second)
		leave := w.reside(wiped)
		w.runFor(2 * second)
		leave()
	})
}
