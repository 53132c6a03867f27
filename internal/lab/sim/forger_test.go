package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// promptly is many times what a call takes on the stories' network, and well under
// the waits that a forged token once caused.
const promptly = 20 * ms

// askWithin makes a call that must succeed in so much time, and returns its session.
func (w *world) askWithin(limit stamp.Time, c *call) session { return w.expectWithin(limit, nil, c) }

func (w *world) expectWithin(limit stamp.Time, want error, c *call) session {
	var took stamp.Time
	c.then = func(*call) { took = w.now - c.start + 1 }
	w.send(c, 0)
	for deadline := w.now + second; took == 0 && w.now < deadline; {
		w.runFor(100)
	}
	if w.expect(want, c); took == 0 || took > limit {
		w.failf("%v took %v", c, took.Duration())
	}
	return c.session
}

// expectUnharmed has a session hop through region 0, and read and write every shard.
func (w *world) expectUnharmed() session {
	s := newSession()
	for i := range 8 {
		m, key := pick(w.dice, w.regions[0]...), i%len(w.keys)
		if i < 4 {
			s = w.askWithin(promptly, &call{m: m, keys: []int{key}, session: s, op: gateway.Op{Plain: true}})
		}
		s = w.askWithin(promptly, &call{m: m, keys: []int{key}, session: s})
		if i == 2 {
			s = w.fillPromptly(m, 2, s)
		}
		if i%2 == 1 {
			s = w.askWithin(promptly, w.issue(gateway.Op{Kind: gateway.Set}, key, pick(w.dice, w.regions[0]...), s, nil))
		}
	}
	return s
}

// fillPromptly has a session delete a key, miss it and fill it.
func (w *world) fillPromptly(m *machine, key int, s session) session {
	deleted := w.askWithin(promptly, w.issue(gateway.Op{Kind: gateway.Del}, key, m, s, nil))
	miss := &call{m: m, keys: []int{key}, session: deleted}
	w.finalCall(miss)
	missed := w.moment()
	return w.askWithin(promptly, w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, key, m, miss.session, &missed))
}

// forgery is what a fuzzer chooses. Times are in microseconds from the node's clock.
type forgery struct {
	seed                 uint64
	cutOff, write        bool
	visited, region      uint8
	now, cut, recent, id int32
}

func (f *forgery) play(w *world) {
	w.awaitSpread(w.now + second)
	mend := func() {}
	if f.cutOff {
		// One shard hears of region 1 for longer than the other.
		mendFirst := w.cutBetween(w.regions[0][:3], w.regions[1])
		w.runFor(100 * ms)
		mendRest := w.isolateRegion(1)
		mend = func() { mendFirst(); mendRest() }
		w.runFor(200 * ms)
	}
	for key := range 2 {
		m := pick(w.dice, w.regions[0]...)
		at := func(lead int32) stamp.Time { return m.clock() + stamp.Time(lead)%(400*ms) }
		t, r := token.Token{Cluster: m.view.Cluster, Now: at(f.now), Visited: f.visited}, stamp.Region(f.region%stamp.MaxRegions)
		t.Saw(&stamp.Vector{}, at(f.cut))
		if t.Cut[r] = at(f.cut); f.recent != 0 {
			t.Wrote(token.Write{Safe: at(f.recent), Region: r, Replica: f.region >> 6})
		}
		kind := gateway.Get
		if f.write {
			kind = gateway.Set
		}
		c := w.forgedCall(m, &t, kind, key)
		if f.write && f.id != 0 {
			c.op.ID = stamp.Version{Time: at(f.id), Rand: 1}
			w.highest = max(w.highest, c.op.ID.Time)
		}
		w.send(c, 0)
	}
	for range 4 {
		w.runFor(w.between(0, 60*ms))
		if s := w.expectUnharmed(); !f.cutOff {
			w.runFor(w.wan[0][1])
			w.askWithin(2*promptly, &call{m: w.regions[1][0], keys: []int{0, 1}, session: s})
		}
	}
	mend()
}

// FuzzForgedTokens checks that no token makes another session wait, be refused or
// read wrongly.
func FuzzForgedTokens(f *testing.F) {
	for _, c := range []forgery{
		{write: true, region: 5, cut: -1000},                   // no such region
		{write: true, region: 5, recent: -1000, visited: 0xff}, // the same, as a recent write
		{write: true, region: 1, cut: -1000, cutOff: true},     // a time that has not arrived
		{write: true, region: 1, cut: -260_000, cutOff: true},  // one that one shard has
		{write: true, region: 1, cut: -260_000, cutOff: true, visited: 3},
		{cut: 290_000},              // a read ahead of the clock
		{write: true, cut: 290_000}, // a write ahead of it
		{write: true, recent: 290_000},
		{write: true, now: 299_900},
		{write: true, id: 249_000},
		{seed: 22, write: true, visited: 79, region: 1, recent: 104}, // a time that is about to arrive
		{seed: 194, write: true, visited: 199, region: 129, now: 33, recent: 20, id: 249_080},
	} {
		f.Add(c.seed, c.cutOff, c.write, c.visited, c.region, c.now, c.cut, c.recent, c.id)
	}
	f.Fuzz(func(t *testing.T, seed uint64, cutOff, write bool, visited, region uint8, now, cut, recent, id int32) {
		story := forgery{seed, cutOff, write, visited, region, now, cut, recent, id}
		if err := playStory(seed, Chaos, []int{6, 3}, func(p *plan) { p.shards = 2 }, story.play); err != nil {
			t.Fatalf("%+v: %v", story, err)
		}
	})
}

func TestUncoverableReadsLeaveSlotsForOthers(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		defer w.isolateRegion(1)()
		w.runFor(300 * ms)
		m := w.regions[0][0]
		forged := token.Token{Cluster: m.view.Cluster, Now: m.clock(), Cut: stamp.Vector{1: m.clock()}}
		m.enter()
		for range 1 << 16 {
			m.node.Submit(&gateway.Op{Keys: [][]byte{[]byte("k")}, Token: forged, Done: func(op *gateway.Op) {
				if !errors.Is(op.Err, gateway.ErrTryAgain) {
					w.failf("a read that cannot be covered gave %v", op.Err)
				}
			}})
		}
		m.leave()
		w.askWithin(promptly, &call{m: m, keys: []int{0}, session: newSession(), op: gateway.Op{Plain: true}})
		w.runFor(readWithin)
	})
}

// An honest write needs one round trip in its region, once its past has arrived there.
func TestHonestWritesAreNotHeld(t *testing.T) {
	direct(t, Chaos, []int{6, 6}, func(p *plan) { p.shards = 2 }, func(w *world) {
		w.awaitSpread(w.now + second)
		var entry *machine
		write := func(key int, s session) {
			w.askWithin(5*ms, w.issue(gateway.Op{Kind: gateway.Set}, key, entry, s, nil))
		}
		for i := range 20 {
			entry = pick(w.dice, w.regions[0]...)
			moved := w.set(pick(w.dice, w.regions[1]...), 0, newSession())
			moved = w.askWithin(readWithin, &call{m: entry, keys: []int{3}, session: moved})
			write(2, w.askWithin(cutWithin, w.issue(gateway.Op{Kind: gateway.Set}, 1, entry, moved, nil)))
			entry = pick(w.dice, w.regions[0]...)
			// This one stays in its region, and reads the other's write as soon as it shows.
			read := &call{m: pick(w.dice, w.regions[0]...), keys: []int{0}, session: newSession()}
			for last := len(w.writes) - 3; read.got == nil || read.got[0] != last; {
				read = &call{m: read.m, keys: []int{0}, session: newSession()}
				w.askWithin(promptly, read)
			}
			write(i%4, read.session)
		}
	})
}

func TestAFillCarriesTheLeadOfItsPast(t *testing.T) {
	for name, age := range map[string]stamp.Time{"unsettled": 30 * ms, "settled": 130 * ms} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				m := w.machines[0]
				w.runFor(second)
				miss := &call{m: m, keys: []int{1}, session: newSession()}
				w.finalCall(miss)
				missed := w.moment()
				ahead := stamp.Version{Time: m.clock() + 245*ms, Rand: 1}
				w.highest = ahead.Time
				w.askWithin(promptly, w.issue(gateway.Op{Kind: gateway.Set, ID: ahead}, 0, m, newSession(), nil))
				filler := w.askWithin(promptly, &call{m: m, keys: []int{0}, session: miss.session, op: gateway.Op{Plain: true}})
				fill := w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, 1, m, filler, &missed)
				w.askWithin(promptly, fill)
				w.runFor(age)
				read := w.get(w.machines[1], 1, newSession())
				if read.got[0] != fill.write.number {
					w.failf("%v missed the fill", read)
				}
				// This write follows the one that leads, and so must beat it.
				later := w.issue(gateway.Op{Kind: gateway.Set}, 0, m, read.session, nil)
				if got := w.get(m, 0, w.askWithin(promptly, later)).got[0]; got != later.write.number {
					w.failf("w%d lost to w%d, which is in its past", later.write.number, got)
				}
			})
		})
	}
}

func TestAPlainReadShowsAVisitorsWriteOnceItsPastHasArrived(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			direct(t, Chaos, []int{nodes, 3}, func(p *plan) { p.shards, p.wan[0][1], p.wan[1][0] = 2, 13*ms, 13*ms }, func(w *world) {
				w.awaitSpread(w.now + second)
				for i := range 40 {
					moved := w.set(pick(w.dice, w.regions[1]...), 0, newSession())
					wrote := w.issue(gateway.Op{Kind: gateway.Set}, 1+i%3, pick(w.dice, w.regions[0]...), moved, nil)
					w.askWithin(promptly+2*nodeview.IdleBeat, wrote) // it waits for its past
					read := &call{m: pick(w.dice, w.regions[0]...), keys: wrote.keys, session: newSession(), op: gateway.Op{Plain: true}}
					if w.askWithin(5*ms, read); read.got[0] != wrote.write.number {
						w.failf("%v missed w%d", read, wrote.write.number)
					}
				}
			})
		})
	}
}
