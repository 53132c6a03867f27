package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of sessions that leave a region as it dies, and write before its silence is noticed.

// writeAtOnce has each session write a key in the same moment, and returns the writes that were taken.
func (w *world) writeAtOnce(m *machine, key int, op gateway.Op, sessions []session) (taken []*call) {
	open := len(sessions)
	for _, s := range sessions {
		if !op.Plain {
			op.ID = stamp.Version{Time: m.clock(), Rand: w.Uint64()}
		}
		c := w.issue(op, key, m, s, nil)
		c.then = func(*call) {
			if open--; c.op.Err == nil {
				taken = append(taken, c)
			}
		}
		w.send(c, 0)
	}
	w.runUntil(w.now+2*second, func() bool { return open == 0 })
	return taken
}

// outliveLastRegion retires it, and checks that the sessions of those writes go on.
func (w *world) outliveLastRegion(taken []*call) {
	w.lostRegion = 1 << (len(w.regions) - 1)
	w.retire()
	w.runFor(sealWithin)
	for _, c := range taken {
		w.expect(nil, w.get(c.m, c.keys[0], c.session))
	}
}

// Key 0 is in the scope, and key 2 is not. The first region is outside it.
func TestAWriteTakenAsItsSessionsRegionDiesIsShownAndKept(t *testing.T) {
	for _, where := range []struct{ region, key int }{{0, 2}, {1, 2}, {0, 0}, {1, 0}} {
		for _, plain := range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v, plain %t", where, plain), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
					m := w.regions[where.region][0]
					resident, _ := w.scopeBeyondOutsider()
					early := w.set(w.regions[2][0], 1, newSession())
					w.runFor(100 * ms)
					taken := w.writeAtOnce(m, where.key, gateway.Op{Kind: gateway.Set, Plain: plain}, append(w.dieWhileWritten(), early))
					if len(taken) == 0 {
						w.failf("no session was served")
					}
					w.expect(nil, w.ask(plainRead(m, where.key)))
					w.outliveLastRegion(taken)
					if read := w.get(w.regions[1][0], 0, resident); read.op.Err != nil || read.got[0] < 0 {
						w.failf("the scope has lost its value: %v", read.op.Err)
					}
				})
			})
		}
	}
}

// One of the dying region's groups stops before the other, whose stream goes on arriving.
func TestNoWriteFollowsATimeThatOnlySomeShardsHave(t *testing.T) {
	direct(t, Chaos, []int{6, 6}, twoShards, func(w *world) {
		w.runFor(second)
		dying := w.regions[1]
		w.cutBetween(dying[:3], w.regions[0])
		left := w.set(dying[3], 1, newSession())
		var taken []*call
		for _, m := range w.regions[0] {
			taken = append(taken, w.writeAtOnce(m, 2, gateway.Op{Kind: gateway.Set}, []session{left})...)
		}
		w.outliveLastRegion(taken)
	})
}

// The outsider hears both of the scope's regions for seconds, and they do not hear each other.
func TestAScopeThatWasPartedFromALostRegionKeepsItsValues(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, dying := w.regions[0][0], w.regions[2][0]
		resident, wrote := w.scopeBeyondOutsider()
		w.cutBetween(w.regions[2], w.regions[1])
		visitor := w.set(dying, 1, w.set(dying, 0, newSession()))
		w.expect(gateway.ErrTryAgain, w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 2, outsider, visitor, nil)))
		for _, m := range w.regions[0] {
			m.stop(20 * ms)
			w.after(50*ms, m.start)
			w.runFor(second)
		}
		w.set(outsider, 3, w.ask(plainRead(outsider, 1)).session)
		wrote[3] = w.lastWrite()
		w.runFor(200 * ms)
		w.shows(w.get(w.regions[1][0], 3, newSession()), wrote[3])
		w.keepsItsOwn(resident, wrote)
	})
}

// The floor takes the way round through the scope's other region, which is longer than a read waits.
func TestAVisitorOfAHealthyScopeIsNotRefused(t *testing.T) {
	far := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 110 * ms, 5 * ms}, {110 * ms, 0, 110 * ms}, {5 * ms, 110 * ms, 0}}
	}
	direct(t, Chaos, []int{4, 3, 3}, far, func(w *world) {
		w.scopeBeyondOutsider()
		for _, m := range w.regions[0] {
			for _, plain := range []bool{false, true} {
				left := w.set(w.regions[2][0], 0, newSession())
				taken := w.writeAtOnce(m, 2, gateway.Op{Kind: gateway.Set, Plain: plain}, []session{left})
				if len(taken) == 0 || taken[0].op.TokenWait < readWithin {
					w.failf("%v refused a visitor, or took its wait for a queue", m)
				}
			}
		}
	})
}

// The far write follows one that has yet to reach the scope's region.
func TestACountHasAFarWrite(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.wan[0][1], p.wan[1][0] = ms, ms }, func(w *world) {
		w.runFor(second)
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.runFor(second)
		m := w.regions[0][0]
		w.set(m, 1, newSession())
		w.runFor(second)
		count := &gateway.Op{Kind: gateway.Count, Plain: true, Done: func(*gateway.Op) {}}
		first := w.issue(gateway.Op{Kind: gateway.Set}, 1, m, newSession(), nil)
		first.then = func(*call) {
			far := w.issue(gateway.Op{Kind: gateway.Set}, 0, m, first.session, nil)
			far.then = func(*call) { w.after(1, func() { w.regions[1][0].submit(count) }) }
			w.send(far, 0)
		}
		w.send(first, 0)
		if w.runFor(second); count.Err != nil || count.Cursor != 2 {
			w.failf("%d keys were counted: %v", count.Cursor, count.Err)
		}
	})
}
