package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Key 0 is kept in the second and third regions. The third writes it until it is cut off,
// and the first is nearer to it, so that hears from it for longer than the scope does.
func TestAScopesDeadRegionStallsNoOther(t *testing.T) {
	nearer := func(p *plan) { p.wan[1][2], p.wan[2][1], p.wan[0][2], p.wan[2][0] = 70*ms, 70*ms, 40*ms, 40*ms }
	direct(t, Chaos, []int{4, 3, 3}, nearer, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		w.propose(0, 1<<1|1<<2)
		w.awaitScopes()
		w.runFor(second)
		for i := range stamp.Time(40) {
			w.after(i*5*ms, func() {
				w.send(w.issue(gateway.Op{Kind: gateway.Set}, int(i%2), w.regions[2][0], newSession(), nil), 0)
			})
		}
		w.runFor(200 * ms)
		mend := w.isolateRegion(2)
		for _, restarted := range east {
			w.runFor(second)
			local := w.get(pick(w.dice, east...), 1, w.get(pick(w.dice, east...), 3, newSession()).session).session
			wrote := w.issue(gateway.Op{Kind: gateway.Set}, 2, east[0], local, nil)
			local = w.askWithin(promptly, wrote)
			w.runFor(200 * ms)
			w.expectShows(promptly, &call{m: west[0], keys: []int{2}, session: newSession()}, wrote)
			w.askWithin(readWithin, &call{m: east[0], keys: []int{0}, session: local})

			restarted.stop(20 * ms)
			w.after(50*ms, restarted.start)
		}
		mend()
		w.runFor(second)
	})
}

// The outsider has more of the dead region's time than the scope, and must never show it.
func TestAnOutsidersFaultCostsAScopeWithADeadRegionNothing(t *testing.T) {
	faults := map[string]func(w *world, m *machine) (mend func()){
		"a node cut off":     func(w *world, m *machine) func() { return w.cutBetween([]*machine{m}, w.machines) },
		"a node's far links": func(w *world, m *machine) func() { return w.cutBetween([]*machine{m}, w.regions[1]) },
		"the region's links": func(w *world, _ *machine) func() { return w.isolateRegion(0) },
		"a restart behind a cut": func(w *world, m *machine) func() {
			m.stop(ms)
			w.after(50*ms, m.start)
			return w.isolateRegion(0)
		},
	}
	for name, fault := range faults {
		for _, parted := range []stamp.Time{0, second} {
			t.Run(fmt.Sprint(name, ", parted for ", parted.Duration()), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
					resident, wrote := w.scopeBeyondOutsider()
					if parted != 0 {
						w.cutBetween(w.regions[2], w.regions[1])
						w.runFor(parted)
					}
					w.dieWritingTheScope()
					w.runFor(second)
					mend := fault(w, pick(w.dice, w.regions[0]...))
					w.runFor(second)
					mend()
					w.expectScopeWhole(resident, wrote)
				})
			})
		}
	}
}

// Its region's other nodes hear the scope all the while.
func TestANodeThatDoesNotHearAScopeCostsItNothing(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		mend := w.cutBetween([]*machine{pick(w.dice, w.regions[0]...)}, w.regions[1])
		w.runFor(second)
		w.dieWritingTheScope()
		w.runFor(100 * ms)
		mend()
		w.expectScopeWhole(resident, wrote)
	})
}

// It has forgotten how far its floor was, and nobody can tell it.
func TestAnOutsiderThatRestartsAloneServesItsSessions(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		home := w.regions[0]
		w.scopeBeyondOutsider()
		local := w.get(home[0], 1, newSession()).session
		defer w.isolateRegion(0)()
		stopAll(home)
		startAll(home)
		w.runFor(5 * second)
		w.set(home[1], 2, local)
		w.runFor(100 * ms)
		w.shows(w.get(home[2], 2, newSession()), w.lastWrite())
	})
}

func (w *world) dieWritingTheScope() {
	for i := range 20 {
		w.submitSet(w.regions[2][0], [][]byte{fmt.Appendf(nil, "%sfiller%d", w.keys[0].prefix(), i)})
		w.runFor(5 * ms)
	}
	w.severLastRegion()
}

// expectScopeWhole checks that the second region shows the outsider's writes, and loses nothing with the third.
func (w *world) expectScopeWhole(resident session, wrote []int) {
	outsider := w.regions[0][0]
	w.runFor(second)
	w.set(outsider, 3, w.get(outsider, 1, newSession()).session)
	wrote[3] = w.lastWrite()
	w.runFor(200 * ms)
	w.shows(w.get(w.regions[1][0], 3, newSession()), wrote[3])
	w.keepsItsOwn(resident, wrote)
}

// Word of the second region comes through the third, for as long as that lives.
func TestARegionThatDoesNotHearAScopeCostsItNothing(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		resident, wrote := w.scopeBeyondOutsider()
		mend := w.cutBetween(w.regions[0], w.regions[1])
		w.runFor(second)
		w.set(w.regions[0][0], 3, w.set(w.regions[2][0], 3, newSession()))
		w.dieWritingTheScope()
		w.runFor(second)
		mend()
		w.expectScopeWhole(resident, wrote)
	})
}

// Their writes have reached the outsider, and word that the scope has them has not.
func TestTheLastVisitorsOfAnOutsiderCanWriteSomewhere(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, home := w.regions[0][0], w.regions[2][0]
		w.scopeBeyondOutsider()
		var visitors []session
		for range 10 {
			visitors = append(visitors, w.set(home, 1, newSession()))
			w.runFor(20 * ms)
		}
		defer w.isolateRegion(0)()
		w.runFor(second)
		w.set(outsider, 2, w.get(outsider, 1, newSession()).session)
		w.runFor(100 * ms)
		for _, s := range visitors {
			if read := w.get(outsider, 2, s); read.op.Err == nil {
				w.set(outsider, 3, read.session)
			} else {
				w.set(home, 3, s)
			}
		}
	})
}

// It has a late time of the scope's region, and nowhere to go back to.
func TestAFarCallerReadsOnWhenItsRegionIsCutOff(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		_, wrote := w.scopeBeyondOutsider()
		caller := w.set(outsider, 0, newSession())
		w.runFor(40 * ms)
		defer w.isolateRegion(0)()
		w.runFor(second)
		read := w.get(outsider, 2, caller)
		w.expect(nil, read)
		w.shows(read, wrote[2])
	})
}
