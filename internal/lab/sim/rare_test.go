package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Stories that random schedules told about once in a hundred thousand.

func TestAClaimedTimeInAnOutageHarmsNoReader(t *testing.T) {
	for name, readIn := range map[string]int{"read where it was written": 0, "read in the region that was out": 1} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, overlookCuts, func(w *world) {
				w.runFor(second)
				w.claimAnOutage(second, readIn)
			})
		})
	}
}

// Replicas resume once their ceilings have passed, so the outage's length goes by when they stop.
func TestAClaimedTimeInAShortOutageHarmsNoReader(t *testing.T) {
	for after := stamp.Time(0); after < nodeview.CeilingLead; after += 80 * ms {
		t.Run(fmt.Sprint(after.Duration()), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, overlookCuts, func(w *world) {
				w.runFor(second + after)
				w.claimAnOutage(10*ms, 0)
			})
		})
	}
}

// claimAnOutage stops region 1, and has a forger in region 0 write with a time at which
// that was down. The first to read that write must then be served in region 1.
func (w *world) claimAnOutage(down stamp.Time, readIn int) {
	near, far := w.regions[0][0], w.regions[1]
	stopAll(far)
	w.runFor(down)
	claim := token.Token{Cluster: near.view.Cluster, Now: near.clock(), Visited: 3}
	claim.Cut[1] = claim.Now
	write := w.ask(w.forgedCall(near, &claim, gateway.Set, 0))
	w.expect(nil, write)
	startAll(far)
	var readers []*call
	for range 1500 {
		c := &call{m: pick(w.dice, w.regions[readIn]...), keys: []int{0}, session: newSession(), then: func(*call) {}}
		readers = append(readers, c)
		w.send(c, 0)
		w.runFor(ms)
	}
	w.runFor(second)
	for _, c := range readers {
		if c.op.Err == nil && c.got[0] == write.write.number {
			w.expect(nil, w.get(far[0], 1, c.session))
			return
		}
	}
	w.failf("nobody read the write")
}

// The fourth node has no replica, and keeps the time until it too is stopped. The only
// time on any disk is then the name of the restart.
func TestSlowClocksDoNotWaitForTheNameOfARestart(t *testing.T) {
	direct(t, Disaster, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		holders := w.machines[:3]
		restore(holders)
		w.rebuiltFrom, w.rebuiltBy = w.now+1, stamp.Never
		w.destroyed(0, w.groups(0)[0])
		w.giveUp(0, w.groups(0)[0], holders)
		for _, m := range w.machines {
			m.skew, m.view = -hour, w.control.current
			m.start()
		}
		w.runFor(second)
		stopAll(w.machines)
		startAll(w.machines)
		w.awaitReady()
	})
}

func TestAnyWallClockOfARegionHoldsBackALeap(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(2 * second)
		offset := w.machines[0].clock() - w.now
		for _, m := range w.machines[:3] { // the fourth has no replica, and is nobody's neighbour
			m.skew = hour
		}
		w.runFor(3 * second)
		if moved := w.machines[0].clock() - w.now - offset; moved > maxTTLShift {
			w.failf("TTLs moved by %v", moved.Duration())
		}
	})
}

func TestOneClockThatIsPutRightDelaysNoLost(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		old := w.set(w.machines[0], 0, newSession())
		w.destroy(0, -hour)
		w.awaitReady()
		w.machines[0].skew = 0
		w.runFor(second)
		w.expect(gateway.ErrLost, w.get(w.machines[0], 0, old))
	})
}

func TestPacingRefusesNoDelete(t *testing.T) {
	flow(t, []int{3, 3}, smallSteps, func(w *world) {
		narrow(pipesBetween(w.regions[0], w.regions[1]))
		m, busy, deleted := w.machines[0], 0, 0
		set := func(op *gateway.Op) {
			if errors.Is(op.Err, gateway.ErrBusy) {
				busy++
			}
		}
		del := func(op *gateway.Op) {
			if deleted++; errors.Is(op.Err, gateway.ErrBusy) {
				w.failf("refused: %v", op.Err)
			}
		}
		for i := 0; busy < 1000 || deleted == 0; i++ {
			if i > 50_000 {
				w.failf("only %d writes got BUSY", busy)
			}
			m.submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Append(nil, i)}, Value: make([]byte, 100), Done: set})
			if i%100 == 0 {
				m.submit(&gateway.Op{Kind: gateway.Del, Keys: [][]byte{fmt.Append(nil, i/100)}, Done: del})
			}
			w.runFor(100)
		}
		for _, p := range pipesBetween(w.regions[0], w.regions[1]) {
			p.window = backlogBytes
		}
		w.runFor(2 * second)
	})
}

// The copier has half the room of its sources, and their steps come between two ticks.
func TestAnEvictingNodeKeepsItsLimitWhileItCopies(t *testing.T) {
	evicting := func(p *plan) { p.shards, p.memory, p.evict = 4, tightMemory, true }
	direct(t, Chaos, []int{3}, evicting, func(w *world) {
		w.history.Evicting = true
		copier := w.machines[2]

		for i := range 200 {
			w.machines[0].submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{fmt.Append(nil, i)}, Value: make([]byte, fillerBytes), Done: func(*gateway.Op) {}})
			w.runFor(10 * ms)
		}
		w.runFor(second)
		copier.stop(ms)
		copier.disk.batches, copier.disk.whole, copier.damaged = nil, false, true
		copier.start()
		copier.arenas[0].Charge(tightMemory / 2)
		defer copier.arenas[0].Charge(-tightMemory / 2)
		for end := w.now + second; w.now < end; w.runFor(50) {
			if live := copier.arenas.LiveBytes(); live > tightMemory+fillerBytes {
				w.failf("%v stores %d bytes", copier, live)
			}
		}
	})
}

// The other region has yet to hear of the loss, so its miss has a version from before it.
func TestAFillThatFollowsAnUnheardLossIsNotHidden(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		far := w.regions[1][0]
		w.runFor(second)
		fillAt := func(key int) *call {
			miss := &call{m: far, keys: []int{key}, session: newSession()}
			w.finalCall(miss)
			missed := w.moment()
			return w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, key, far, miss.session, &missed))
		}
		away := w.regions[1][2:] // so the inquest cannot clear the group
		stopAll(away)
		w.runFor(second)
		w.expect(nil, fillAt(0))
		w.destroy(0, 0)
		w.awaitState(w.machines[0], replica.Active)
		mend := w.isolateRegion(0)
		w.runFor(second)
		late := fillAt(1)
		mend()
		startAll(away)
		w.awaitReady()
		w.runFor(3 * second)
		for _, m := range w.machines {
			if got := w.ask(&call{m: m, keys: []int{0, 1}, session: newSession()}).got; got[0] != oracle.Miss || got[1] != late.write.number {
				w.failf("%v got w%v, and not only the fill from after the loss", m, got)
			}
		}
	})
}

// The two writes get one microsecond, and the fill's version lies a step above the delete's.
func TestAFillLosesToASetFromTheInstantOfItsDelete(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		del, set := w.issue(gateway.Op{Kind: gateway.Del}, 0, m, newSession(), nil), w.issue(gateway.Op{Kind: gateway.Set}, 0, m, newSession(), nil)
		w.finalCall(del, set)
		miss := &gateway.Op{Keys: [][]byte{w.keys[0].name}, Token: del.op.Token, Load: new(wire.LoadOptions), Done: func(*gateway.Op) {}}
		m.submit(miss)
		if w.runFor(10 * ms); miss.Results[0].Ticket.Miss == nil {
			w.failf("the read did not come between the two writes")
		}
		missed := w.moment()
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.Results[0].Ticket}, 0, m, del.session, &missed)))
		w.runFor(second)
		if got := w.get(m, 0, set.session).got[0]; got != set.write.number {
			w.failf("got w%d in place of the set", got)
		}
	})
}

// The session's era is news to its entry server, and its ID is from before that.
func TestAWriteFromBeforeItsSessionsEraIsRefusedWhereThatIsUnheard(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		era := m.clock() - 50*ms
		for i, want := range []error{gateway.ErrBadID, nil} {
			id := era - 1 + stamp.Time(i)
			op := &gateway.Op{Kind: gateway.Set, Keys: [][]byte{[]byte("fare")}, ID: stamp.Version{Time: id}, Done: func(*gateway.Op) {}}
			op.Token = token.Token{Cluster: m.view.Cluster, Era: era}
			m.submit(op)
			if w.runFor(100 * ms); !errors.Is(op.Err, want) {
				w.failf("an ID %d after the era gave %v", id-era, op.Err)
			}
		}
	})
}

// The group comes back on empty disks sooner than its last versions lead the clock.
func TestAQuickRecoveryHidesAValueWhoseVersionLeads(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, overlookCuts, func(w *world) {
		m := w.regions[0][0]
		w.runFor(second)
		leading := gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: m.clock() + 245*ms}}
		w.expect(nil, w.ask(w.issue(leading, fare, m, newSession(), nil)))
		w.runFor(30 * ms)
		mend := w.isolateRegion(0)
		lost := w.set(m, cancelled, newSession())
		w.destroy(0, 0)
		w.set(w.regions[1][0], hold, lost) // or nothing would be hidden
		mend()
		w.awaitReady()
		w.runFor(second)
		if read := w.get(m, fare, newSession()); read.op.Err != nil || read.got[0] != oracle.Miss {
			w.failf("%v got w%v, which a lost write may have replaced", read, read.got)
		}
	})
}
