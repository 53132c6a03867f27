package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Two fills answer misses of one moment, and each is sent again later.
func TestAFillThatIsSentAgainKeepsItsPlace(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		miss := &call{m: m, keys: []int{0}, session: newSession()}
		w.finalCall(miss)
		missed, op := w.moment(), gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}
		var fills []*call
		for range 2 {
			fills = append(fills, w.ask(w.issue(op, 0, m, miss.session, &missed)))
		}
		w.runFor(200 * ms)
		winner := w.get(m, 0, newSession()).got[0]
		for i := range 20 {
			fill := fills[i%2]
			w.expect(nil, w.ask(&call{m: m, op: op, keys: fill.keys, write: fill.write, session: miss.session, repeat: true}))
			w.runFor(50 * ms)
			if got := w.get(m, 0, newSession()).got[0]; got != winner {
				w.failf("w%d took the place of w%d", got, winner)
			}
		}
	})
}

// The miss had heard nothing from the other region for longer than tombstones are kept.
func TestAFillThatIsDroppedStillGivesItsRevision(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.runFor(2 * second)
		var misses [2]*call
		for i := range misses {
			misses[i] = &call{m: m, keys: []int{0}, session: newSession()}
			w.finalCall(misses[i])
		}
		missed := w.moment()
		mend()
		w.runFor(900 * ms)
		newer := w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: misses[0].op.Results[0].Ticket, Revision: 3}, 0, m, misses[0].session, &missed))
		w.expect(nil, newer)
		w.expect(gateway.ErrStale, w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: misses[1].op.Results[0].Ticket, Revision: 2}, 0, m, newer.session, &missed)))
	})
}

// By then its miss is too old for a new fill, but the first copy came in time.
func TestALateCopyOfAFillDoesNotEraseTheFirst(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.runFor(2 * second)
		miss := &call{m: m, keys: []int{0}, session: newSession()}
		w.finalCall(miss)
		missed, op := w.moment(), gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket, Revision: 3}
		fill := w.ask(w.issue(op, 0, m, miss.session, &missed))
		mend()
		w.runFor(900 * ms)
		w.expect(nil, w.ask(&call{m: m, op: op, keys: fill.keys, write: fill.write, session: miss.session, repeat: true}))
		w.runFor(second)
		w.shows(w.get(m, 0, fill.session), fill.write.number)
	})
}

// A database that fails over may lose a commit, and with it a revision. The outdated
// value is still stored, as an invalidated group's are.
func TestARevisionCountsOnlyForAsLongAsAStandbyMayLag(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		do := func(op gateway.Op) *gateway.Op {
			op.Keys, op.Done = numberedKey(0), func(*gateway.Op) {}
			m.enter()
			m.node.Submit(&op)
			m.leave()
			w.runFor(second)
			return &op
		}
		fillLower := func(want error) {
			miss := do(gateway.Op{Kind: gateway.Get, Load: &wire.LoadOptions{Prefix: []byte("new")}})
			fill := do(gateway.Op{Kind: gateway.Fill, Token: miss.Token, Ticket: miss.Results[0].Ticket, Value: []byte("new"), Revision: 900})
			if !errors.Is(fill.Err, want) {
				w.failf("the fill got %v, not %v", fill.Err, want)
			}
		}
		w.runFor(second)
		do(gateway.Op{Kind: gateway.Set, Value: []byte("old"), Revision: 1000})
		w.runFor(wire.StandbyLag - 5*second)
		fillLower(gateway.ErrStale)
		w.runFor(5 * second)
		fillLower(nil)
	})
}
