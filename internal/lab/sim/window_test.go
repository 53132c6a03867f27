package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of bulk fills, on keys that the oracle knows nothing of.

// do makes a call that the oracle does not judge, and returns it once it is answered.
func (w *world) do(m *machine, key string, op node.Op) *node.Op {
	answered := false
	op.Done = func(*node.Op) { answered = true }
	if key != "" {
		op.Keys = [][]byte{[]byte(key)}
	}
	if m.submit(&op); !w.runUntil(w.now+second, func() bool { return answered }) {
		w.failf("never answered: a call for %s", key)
	}
	return &op
}

func (w *world) expectOfRow(want error, m *machine, key string, ticket node.Ticket) {
	if op := w.do(m, key, node.Op{Kind: node.Fill, Value: []byte("480"), Ticket: ticket}); !errors.Is(op.Err, want) {
		w.failf("the row of %s gave %v, not %v", key, op.Err, want)
	}
}

func slowHeartbeat(p *plan) { p.tuning.Heartbeat = 20 * ms }

func TestAStandbysRowLosesToTheDeletesOfItsWholeWindow(t *testing.T) {
	for name, leased := range map[string]bool{"with a lease": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, slowHeartbeat, func(w *world) {
				m := w.machines[0]
				w.do(m, "changed", node.Op{Kind: node.Del, Plain: true})
				w.runFor(50 * second)
				changed, other := node.ErrBadID, node.ErrBadID
				if leased {
					w.do(m, "", node.Op{Kind: node.Retain, Ticket: node.Ticket{Lagging: true}})
					changed, other = node.ErrStale, nil
				}
				ticket := node.Ticket{At: m.clock() + 300*ms, Lagging: true}
				w.runFor(15 * second)
				w.expectOfRow(changed, m, "changed", ticket)
				w.expectOfRow(other, m, "other", ticket)
			})
		})
	}
}

func TestABulkFillLosesToWhateverEndedAValueInItsWindow(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.do(near, "retimed", node.Op{Kind: node.Set, Plain: true})
		w.do(near, "expired", node.Op{Kind: node.Set, Plain: true, TTL: 2 * second})
		w.do(near, "expired before", node.Op{Kind: node.Set, Plain: true, TTL: 100 * ms})
		w.runFor(second)
		ticket := node.Ticket{At: near.clock()}
		w.do(near, "absent before the lease", node.Op{Kind: node.Expire, Plain: true, TTL: second})
		w.do(near, "", node.Op{Kind: node.Retain})
		for _, key := range []string{"retimed", "absent"} {
			w.do(near, key, node.Op{Kind: node.Expire, Plain: true, Deadline: ticket.At})
		}
		w.runFor(2 * second)
		for _, m := range []*machine{near, far} {
			for _, key := range []string{"retimed", "expired", "absent"} {
				w.expectOfRow(node.ErrStale, m, key, ticket)
			}
		}
		w.expectOfRow(nil, far, "expired before", ticket)
		w.expectOfRow(nil, far, "absent before the lease", ticket)
	})
}

func TestABulkFillLosesToAnExpiryInAnotherRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		ticket := node.Ticket{At: near.clock()}
		w.do(near, "", node.Op{Kind: node.Retain})
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.do(far, "session", node.Op{Kind: node.Expire, Plain: true, TTL: second})
		w.expectOfRow(nil, near, "session", ticket)
		mend()
		w.runFor(2 * second)
		for _, m := range w.machines {
			if op := w.do(m, "session", node.Op{Kind: node.Get, Plain: true}); op.Err != nil || op.Results[0].Found {
				w.failf("%v finds %+v, with the error %v", m, op.Results, op.Err)
			}
		}
	})
}

func TestABulkFillEndsByTheLastDeadlineOfItsAbsentKey(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		ticket := node.Ticket{At: near.clock()}
		after := func(seconds stamp.Time) stamp.Time { return ticket.At + seconds*second }
		expire := func(m *machine, key string, deadline stamp.Time) {
			w.do(m, key, node.Op{Kind: node.Expire, Plain: true, Deadline: deadline})
		}
		w.do(near, "", node.Op{Kind: node.Retain})
		w.runFor(second)
		for i := range stamp.Time(40) {
			expire(near, "slid", after(100+i))
			expire(near, "slid in a race", after(100+i))
		}
		expire(near, "extended", after(900))
		expire(near, "persisted", 0)
		found := w.do(near, "shortened atomically", node.Op{Kind: node.Get, Plain: true, Outlines: true})
		change, _ := found.Results[0].Retimed(found.Keys[0], 0, after(50))
		w.do(near, "", node.Op{Kind: node.Atomic, Plain: true, Changes: []node.Change{change}})
		w.runFor(second)
		mend := w.isolateRegion(1)
		expire(far, "slid in a race", after(140))
		expire(far, "shortened in a race", after(50))
		expire(far, "shortened in a race", after(900))
		ends := []struct {
			key string
			at  stamp.Time // zero for a miss
		}{
			{"slid", after(139)}, {"slid in a race", after(139)}, {"extended", after(600)}, {"persisted", after(600)},
			{"shortened atomically", after(50)}, {"shortened in a race", 0},
		}
		for _, end := range ends {
			if op := w.do(near, end.key, node.Op{Kind: node.Fill, Value: []byte("480"), Deadline: after(600), Ticket: ticket}); op.Err != nil {
				w.failf("the row of %s gave %v", end.key, op.Err)
			}
		}
		mend()
		w.runFor(2 * second)
		for _, m := range w.machines {
			for _, end := range ends {
				op := w.do(m, end.key, node.Op{Kind: node.Get, Plain: true})
				if got := &op.Results[0]; op.Err != nil || got.Found != (end.at != 0) || got.Expires != end.at {
					w.failf("%v finds %+v for %s, with the error %v", m, got, end.key, op.Err)
				}
			}
		}
	})
}

func TestABulkFillIsNoNewerThanItsRow(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		ticket := node.Ticket{At: m.clock()}
		w.runFor(second)
		w.expectOfRow(nil, m, "fare", ticket)
		w.runFor(100 * ms)
		for since, want := range map[stamp.Time]bool{ticket.At: true, ticket.At + 500*ms: false} {
			op := w.do(m, "fare", node.Op{Kind: node.Get, Load: &wire.LoadOptions{Since: since}})
			if op.Results[0].Found != want {
				w.failf("a load of a row from %v after the reading finds %+v", (since - ticket.At).Duration(), op.Results[0])
			}
		}
	})
}

func TestABulkFillKeepsTheHigherOfItsRevisions(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		ticket := node.Ticket{At: w.machines[0].clock()}
		w.do(w.machines[0], "fare", node.Op{Kind: node.Fill, Value: []byte("480"), Revision: 1, Ticket: ticket})
		w.do(w.machines[1], "fare", node.Op{Kind: node.Fill, Value: []byte("399"), Revision: 2, Ticket: ticket})
		if op := w.do(w.machines[2], "fare", node.Op{Kind: node.Get, Plain: true}); string(op.Results[0].Value) != "399" {
			w.failf("a read finds %q", op.Results[0].Value)
		}
	})
}

func TestARowAfterOneWithNoRevisionComesFromThePrimary(t *testing.T) {
	direct(t, Chaos, []int{6}, twoShards, func(w *world) {
		for key, deleted := range map[string]node.Op{"plain": {Kind: node.Del}, "revised": {Kind: node.Del, Revision: 2}} {
			past := w.do(w.machines[0], key, deleted).Token
			for _, m := range w.machines {
				miss := w.do(m, key, node.Op{Kind: node.Get, Token: past, ReadsThrough: true, Load: new(wire.LoadOptions)})
				if miss.NeedsPrimary() != (deleted.Revision == 0) {
					w.failf("after a %s delete, %v asks for the primary: %v", key, m, miss.NeedsPrimary())
				}
			}
		}
	})
}
