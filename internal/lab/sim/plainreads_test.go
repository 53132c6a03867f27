package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func plainRead(m *machine, keys ...int) *call {
	return &call{m: m, keys: keys, session: newSession(), op: gateway.Op{Plain: true}}
}

// expectShows checks that a read of one key gives a write in so much time.
func (w *world) expectShows(limit stamp.Time, read, wrote *call) {
	if w.askWithin(limit, read); read.got[0] != wrote.write.number {
		w.failf("%v missed w%d", read, wrote.write.number)
	}
}

// Only the first node gets its stream, so the write waits until another has fetched its past.
func TestAPlainReadShowsAWriteWhosePastOneReplicaHas(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		for i := range 9 {
			w.awaitSpread(w.now + second)
			w.runFor(second)
			first, mend := w.regions[0][0], w.cutBetween(w.regions[0][1:], w.regions[1])
			wrote := w.issue(gateway.Op{Kind: gateway.Set}, 1, first, w.set(w.regions[1][0], 0, newSession()), nil)
			w.askWithin(readWithin, &call{m: first, keys: []int{0}, session: w.askWithin(readWithin+cutWithin, wrote)})
			w.expectShows(5*ms, plainRead(w.regions[0][i%3], 1), wrote)
			mend()
		}
	})
}

// Key 0 is kept in the second region. The write of it follows one that is still on its way there.
func TestAPlainReadFromOutsideAScopeMissesNoWrite(t *testing.T) {
	near := func(p *plan) { p.shards, p.wan[0][1], p.wan[1][0] = 2, ms, ms }
	direct(t, Chaos, []int{6, 6}, near, func(w *world) {
		w.runFor(second)
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.awaitSpread(w.now + second)
		for range 10 {
			m := pick(w.dice, w.regions[0]...)
			wrote := w.issue(gateway.Op{Kind: gateway.Set, Plain: true}, 0, m, w.set(m, 1, newSession()), nil)
			w.askWithin(readWithin, wrote)
			w.expectShows(readWithin, plainRead(m, 0), wrote)
		}
		// The other shard closes no time, so the past stays away for longer than a write may wait.
		other := w.groups(0)[1-w.keys[0].shard]
		for _, seat := range other[1:] {
			w.pauseFor(w.machine(seat.Holder.Node), 700*ms)
		}
		m := w.machine(w.groups(0)[w.keys[0].shard][0].Holder.Node)
		w.runFor(50 * ms)
		beside := 1 + slices.IndexFunc(w.keys[1:], func(k key) bool { return k.shard == w.keys[0].shard })
		past := w.set(m, beside, newSession())
		wrote := w.issue(gateway.Op{Kind: gateway.Set, Plain: true}, 0, m, past, nil)
		w.expect(gateway.ErrTryAgain, w.ask(wrote))
		w.expect(nil, w.ask(plainRead(m, 0)))
		w.runFor(second)
		wrote = w.issue(gateway.Op{Kind: gateway.Set, Plain: true}, 0, m, past, nil)
		w.askWithin(readWithin, wrote)
		w.expectShows(readWithin, plainRead(m, 0), wrote)
	})
}

func TestPlainCallsStayWithAScopesFirstRegionUntilItIsRetired(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		w.propose(0, 1<<1|1<<2)
		w.awaitScopes()
		m, closing := w.regions[0][0], func(closed bool) {
			w.edit(1, func(region *topology.Region) { region.Closed = closed })
			w.runUntil(w.now+second, func() bool { return w.regions[0][0].view.Regions[1].Closed == closed })
		}
		w.runFor(second)
		mend := w.cutBetween(w.regions[1], w.regions[2])
		wrote := w.issue(gateway.Op{Kind: gateway.Set, Plain: true}, 0, m, newSession(), nil)
		w.askWithin(second, wrote)
		closing(true)
		w.expect(gateway.ErrTryAgain, w.ask(plainRead(m, 0)))
		closing(false)
		mend()
		w.runFor(second)
		w.expectShows(readWithin, plainRead(m, 0), wrote)
	})
}

// The atomic write comes from far away, so its mark waits long for its commit record.
func TestAPlainReadFromOutsideAScopeWaitsForNoMark(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.runFor(second)
		w.send(w.issueAtomic(gateway.Op{Kind: gateway.Atomic}, []int{0}, w.regions[2][0], newSession()), 0)
		for range 8 {
			w.askWithin(readWithin, plainRead(w.regions[0][0], 0))
		}
		w.runFor(second)
	})
}

func TestACountHasAWriteWhosePastOneReplicaHas(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.set(w.regions[1][0], 0, newSession())
		w.runFor(second)
		first, mend := w.regions[0][0], w.cutBetween(w.regions[0][1:], w.regions[1])
		moved := w.set(first, 1, w.set(w.regions[1][0], 0, newSession()))
		w.askWithin(readWithin, &call{m: first, keys: []int{0}, session: moved})
		if count := w.await(w.regions[0][1], &gateway.Op{Kind: gateway.Count, Plain: true}); count.Err != nil || count.Cursor != 2 {
			w.failf("%d keys were counted: %v", count.Cursor, count.Err)
		}
		mend()
	})
}
