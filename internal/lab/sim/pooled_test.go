package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func poolsAtOnce(p *plan) { p.tuning.CrowdedWrites = 1 }

// openPool has the first key's pool log a write, so that those which come at once must wait
// for the next. It returns that write's ID.
func (w *world) openPool(m *machine) stamp.Version {
	id := w.idAt(0)
	w.send(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 0, m, newSession(), nil), 0)
	for n, end := w.lastWrite(), w.now+100*ms; len(w.custody.logged[n]) == 0; w.runFor(10) {
		if w.now > end {
			w.failf("w%d was never logged", n)
		}
	}
	return id
}

// writeTogether has each session set the first key at one moment, each with a higher ID than the last.
func (w *world) writeTogether(m *machine, sessions ...session) (calls []*call) {
	id, open := w.openPool(m), len(sessions)
	id.Time += 10 * ms
	for _, s := range sessions {
		id.Time++
		c := w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 0, m, s, nil)
		c.then = func(*call) { open-- }
		w.send(c, 0)
		calls = append(calls, c)
	}
	if !w.runUntil(w.now+second, func() bool { return open == 0 }) {
		w.failf("%d writes were never answered", open)
	}
	for _, c := range calls {
		w.expect(nil, c)
	}
	return calls
}

func (w *world) expectPooled(m *machine, want uint64) {
	if got := m.node.Status().Counters.Pooled; got != want {
		w.failf("%v has pooled %d writes, not %d", m, got, want)
	}
}

func TestPoolsLogOneEntryForACrowdOfWriters(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		const writers = 100
		m := w.machines[0]
		calls := w.writeTogether(m, slices.Repeat([]session{newSession()}, writers)...)
		if pooled := m.node.Status().Counters.Pooled; pooled < writers-uint64(w.tuning.CrowdedWrites)-2 {
			w.failf("only %d of %d writes were pooled", pooled, writers)
		}
		for _, c := range calls { // the oracle owes each its own write, or a higher one
			w.expect(nil, w.get(pick(w.dice, w.machines...), 0, c.session))
		}
		w.runFor(second)
		w.shows(w.get(m, 0, calls[0].session), w.lastWrite())
	})
}

func TestPoolsLeaveAloneAWriterWhoWaitsForEachReply(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.lan = 100 }, func(w *world) {
		w.runFor(second)
		m, s, left := w.machines[0], newSession(), 100
		var next func(*call)
		next = func(c *call) {
			if c != nil {
				w.expect(nil, c)
				if s = c.session; w.now-c.start > ms {
					w.failf("%v took %v", c, (w.now - c.start).Duration())
				}
			}
			if left--; left > 0 {
				c = w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 0, m, s, nil)
				c.then = next
				w.send(c, 0)
			}
		}
		next(nil)
		w.runFor(second)
		w.expectPooled(m, 0)
	})
}

// The winner depends on a write of the second region, which is slow to reach the third. The
// third has the winner long before it can show it, and must not show the loser's session an older value.
func TestPoolsGiveTheirWritersTheWinnersDependencies(t *testing.T) {
	t.Run("on the short path", func(t *testing.T) { poolBehindASlowDependency(t, 0) })
	t.Run("on the long one", func(t *testing.T) { poolBehindASlowDependency(t, nodeview.LongPath) })
}

func poolBehindASlowDependency(t *testing.T, switches nodeview.Switch) {
	slowToThird := func(p *plan) {
		poolsAtOnce(p)
		p.tuning.Switches, p.wan[1][2], p.wan[2][1] = switches, 450*ms, 450*ms
	}
	direct(t, Chaos, []int{3, 3, 3}, slowToThird, func(w *world) {
		home, third := w.regions[0][0], w.regions[2][0]
		w.runFor(2 * second)
		w.set(home, 0, newSession())
		w.runFor(2 * second)
		w.set(w.regions[1][0], 1, newSession())
		cause := w.lastWrite()
		w.runFor(80 * ms)
		informed := w.get(home, 1, newSession())
		w.shows(informed, cause)
		loser := w.writeTogether(home, newSession(), informed.session)[0]
		w.expectPooled(home, 1)
		winner := w.lastWrite()
		w.runFor(120 * ms)
		if read := w.get(third, 0, loser.session); !errors.Is(read.op.Err, gateway.ErrTryAgain) {
			w.shows(read, winner)
		}
		w.runFor(second)
		w.shows(w.get(third, 0, loser.session), winner)
	})
}

// The loser's session has a past that the winner's lacks. What it writes next must still follow both.
func TestPoolsKeepALosersOwnPast(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { poolsAtOnce(p); p.shards = 2 }, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		before := w.set(m, 1, newSession())
		earlier := w.lastWrite()
		loser := w.writeTogether(m, before, newSession())[0]
		w.expectPooled(m, 1)
		winner := w.lastWrite()
		w.set(w.machines[1], 2, loser.session)
		later := w.lastWrite()
		w.runFor(second)
		far := w.get(w.regions[1][0], 2, newSession())
		w.shows(far, later)
		w.shows(w.ask(&call{m: w.regions[1][1], keys: []int{0, 1}, session: far.session}), winner, earlier)
	})
}

func TestPoolsAcknowledgeNothingThatTheirCoordinatorAloneHas(t *testing.T) {
	direct(t, Chaos, []int{3}, poolsAtOnce, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		defer w.cutBetween(w.machines[:1], w.machines[1:])()
		id := w.openPool(m)
		loser := w.issue(gateway.Op{Kind: gateway.Set, ID: id.Plus(1 << 60)}, 0, m, newSession(), nil)
		w.send(w.issue(gateway.Op{Kind: gateway.Set, ID: id.Plus(1 << 61)}, 0, m, newSession(), nil), 0)
		w.expect(gateway.ErrTryAgain, w.ask(loser))
		w.expectPooled(m, 1)
	})
}

// The third replica is silent, so the winner is secure only once it is on a disk. The oracle asks that at each answer.
func TestPoolsAcknowledgeNoLoserBeforeItsWinnerIsSecure(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { poolsAtOnce(p); p.syncTime = 4 * ms }, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		w.pauseFor(w.machines[2], second)
		w.runFor(100 * ms)
		m.gathersUntil = w.now + ms
		id := w.idAt(0)
		loser := w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 0, m, newSession(), nil)
		w.send(loser, 0)
		id.Time++
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 0, m, newSession(), nil)))
		w.expect(nil, loser)
		w.expectPooled(m, 1)
	})
}
