package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The first region is outside the scope of key 0, and hears the last for longer than the second does.
func nearerOutsider(p *plan) {
	p.wan = [maxRegions][maxRegions]stamp.Time{{0, 30 * ms, 5 * ms}, {30 * ms, 0, 70 * ms}, {5 * ms, 70 * ms, 0}}
}

// scopeBeyondOutsider returns a session that has written every key in the second region.
func (w *world) scopeBeyondOutsider() (resident session, wrote []int) {
	w.runFor(second)
	w.propose(0, 1<<1|1<<2)
	w.awaitScopes()
	w.set(w.regions[2][0], 0, newSession())
	w.runFor(second)
	resident, wrote = w.writeAll(w.regions[1][0])
	for _, m := range w.regions[2] {
		w.load(m, 20, 5*ms)
	}
	w.runFor(second + w.between(0, 100*ms))
	return resident, wrote
}

func TestAGoneRegionCostsAScopeNothingThatItHadSent(t *testing.T) {
	for name, wait := range map[string]stamp.Time{"retired at once": 0, "retired later": 3 * second} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
				resident, wrote := w.scopeBeyondOutsider()
				w.cutBetween(w.regions[2], w.machines[:6])
				w.runFor(wait)
				w.keepsItsOwn(resident, wrote)
			})
		})
	}
}

// The scope lacks the last writes that the outsider has heard of. That has shown nothing so late.
func TestAScopeThatAGoneRegionWasWritingKeepsItsValues(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		for i := range 60 {
			w.submitSet(w.regions[2][0], [][]byte{fmt.Appendf(nil, "%sfiller%d", w.keys[0].prefix(), i)})
			w.runFor(5 * ms)
		}
		for _, p := range pipesBetween(w.regions[2], w.machines[:6]) {
			p.cut()
			p.sever(ms)
		}
		w.runFor(w.between(0, 2*second))
		w.keepsItsOwn(resident, wrote)
	})
}

// The outsider does not wait for a region that is out. It shows what depends on the write, so the
// scope must not show what that replaced.
func TestAScopeThatMissedAGoneRegionsWriteShowsNoOlderValue(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, _ := w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		mend := w.cutBetween(w.regions[0], w.regions[1])
		w.set(w.regions[2][0], 1, w.set(w.regions[2][0], 0, newSession()))
		w.runFor(second)
		mend()
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		w.expect(gateway.ErrLost, w.get(w.regions[1][0], 0, resident))
		w.shows(w.get(w.regions[1][0], 0, newSession()), -1)
	})
}

func TestARegionOfAScopeThatIsOutStallsNoOther(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, insider := w.regions[0][0], w.regions[1][0]
		_, wrote := w.scopeBeyondOutsider()
		defer w.isolateRegion(2)()
		w.runFor(2 * second)
		writer := w.set(outsider, 1, w.get(outsider, 1, newSession()).session)
		w.runFor(second)
		w.shows(w.get(insider, 1, newSession()), w.lastWrite())
		w.shows(w.get(outsider, 0, writer), wrote[0])
	})
}

// The other shards have lost nothing, and the session's time is within the region's history.
func TestAWriteThatARetirementLosesEndsItsWritersSession(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		writer := w.set(w.regions[2][0], 0, newSession())
		w.runFor(second)
		bystander := w.get(outsider, 1, newSession()).session
		w.lostRegion = 1 << 2
		w.retire()
		w.runFor(sealWithin)
		for _, m := range w.machines[:6] {
			w.expect(gateway.ErrLost, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 1, m, writer, nil)))
			w.set(m, 1, bystander)
		}
	})
}
