package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestFarCopiesHandOverUnderSteadyWrites(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.tuning.LogBytes, p.tuning.CopyBytes = 1, 300 }, func(w *world) {
		copies := func() (n uint64) {
			for _, m := range w.machines {
				n += m.node.Status().Counters.Copies
			}
			return n
		}
		behind := func(m *machine) bool {
			status := m.node.Status()
			status.Cut[m.region] = stamp.Never
			status.Cut.Limit(&status.Replicas[0].Watermark)
			return slices.Min(status.Cut[:len(w.regions)]) < status.Now-300*ms
		}
		for _, m := range w.machines {
			w.load(m, 300, 6*ms)
		}
		mend := w.isolateRegion(2)
		w.runFor(1200 * ms)
		mend()
		before := copies()
		// Copies must end for good, with the writes still going on.
		last, lastAt := before, w.now
		if !w.runUntil(w.now+8*second, func() bool {
			if n := copies(); n != last || slices.ContainsFunc(w.machines, behind) {
				last, lastAt = n, w.now
			}
			return w.now-lastAt > 2*second
		}) || last == before {
			w.failf("the regions are not back on their streams after %d copies", last-before)
		}
		for _, m := range w.machines {
			if kept := m.node.Status().LogBytes; kept > 32<<10 {
				w.failf("%v still keeps %d bytes of logs", m, kept)
			}
		}
	})
}

// The direction that was not cut delivers until its connection times out, which
// may be long after the cut's first second.
func TestOneWayCutWhoseOtherDirectionDiesLate(t *testing.T) {
	direct(t, Partition, []int{3, 3, 3}, asItIs, func(w *world) {
		w.cutAt = w.now
		pipes := pipesBetween(w.regions[1], w.regions[2])
		for _, p := range pipes {
			p.cuts++
			w.undoAfter(recoverWithin, func() {
				p.cuts--
				p.dial()
			})
		}
		w.runFor(w.between(second, 2*second))
		for _, p := range pipes {
			p.sever(10 * ms)
		}
		for range 5 {
			wrote := w.set(pick(w.dice, w.regions[2]...), 0, newSession())
			w.runFor(w.journey(2, 1))
			w.get(pick(w.dice, w.regions[1]...), 0, wrote)
		}
	})
}

func retiring(p *plan) { p.retires, p.gone, p.shards = true, true, 2 }

func TestARetiredRegionsLastWriteReachesEveryReplica(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, retiring, func(w *world) {
		// Only one plane brings the write, and with no watermark: entries that
		// its sender cannot commit hold that back.
		lucky, dying := w.regions[0][0], w.regions[2]
		for _, p := range pipesBetween(dying[:1], dying[1:]) {
			p.jams++
		}
		w.load(dying[0], 10, 20*ms)
		w.runFor(300 * ms)
		w.cutPipes(second, slices.DeleteFunc(pipesBetween(dying, w.machines[:6]), func(p *pipe) bool { return p.to == lucky })...)
		w.set(dying[1], 0, newSession())
		w.runFor(150 * ms)
		w.loseRegion()
	})
}

// A restart forgets the last watermarks, which the regional cut has passed.
func TestNewSessionsOutliveARetiredRegionsWatermarks(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, retiring, func(w *world) {
		w.runFor(w.between(second, 2*second))
		w.loseRegion()
		w.runFor(40 * ms)
		for _, m := range w.regions[0][:3] {
			m.stop(ms)
			m.start()
		}
		w.runFor(sealWithin + 2*second)
		for _, m := range w.regions[0] {
			both := w.ask(&call{m: m, keys: []int{0, 1}, session: newSession()})
			w.expect(nil, both)
			w.expect(nil, w.get(m, 0, both.session))
		}
	})
}

func TestARestartRemembersThatARegionIsSealed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, retiring, func(w *world) {
		w.loseRegion()
		w.runFor(sealWithin + 2*second)
		survivors := w.regions[0]
		for _, m := range pick(w.dice, survivors, survivors[:1]) {
			m.stop(ms)
			m.start()
		}
		w.awaitReady()
		w.expect(nil, w.get(survivors[1], 1, w.get(survivors[0], 0, newSession()).session))
	})
}

func TestFillsLandAfterARegionIsSealed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, retiring, func(w *world) {
		w.loseRegion()
		w.runFor(sealWithin + 2*second)
		m := w.machines[0]
		w.keys[0].fills = true
		w.set(m, 0, newSession())
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Del, Plain: true}, 0, m, newSession(), nil)))
		// The run ends with a fill of this key that has no rival.
	})
}

func TestReplicasServeAfterARestartBetweenTwoCuts(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, func(p *plan) { p.shards = 2 }, func(w *world) {
		group, witness := w.regions[0][:3], w.regions[0][3]
		mend := w.isolateRegion(1)
		w.runFor(w.between(2*second, 3*second))
		mend()
		w.runUntil(w.now+second, func() bool { return witness.node.Status().Cut[1] > witness.clock()-second })
		defer w.isolateRegion(1)()
		// The cut lives on in the replica that is spared.
		for _, m := range group[1:] {
			m.stop(ms)
			m.start()
		}
		w.runFor(100 * ms)
		group[0].stop(ms)
		group[0].start()
		w.runFor(second)
		w.expect(nil, w.get(witness, 0, newSession()))
	})
}

// The copy brings only the later write, which depends on the retired region.
func TestAGapStillCountsWhileARegionIsRetiring(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.gone, p.tuning.LogBytes = true, 1 }, func(w *world) {
		mend := w.isolateRegion(0)
		w.runFor(second)
		first := w.set(w.regions[1][0], 0, newSession())
		w.runFor(300 * ms)
		w.set(w.regions[1][0], 0, first)
		w.runFor(300 * ms)
		w.loseRegion()
		w.runFor(second)
		mend()
		for range 150 {
			w.send(&call{m: pick(w.dice, w.regions[0]...), keys: []int{0}, session: first}, 0)
			w.runFor(2 * ms)
		}
	})
}

// The write loses to a delete from a fast clock, and so might be left out of the
// backlog. But the other region has filled the key meanwhile.
func TestABacklogKeepsTheWriteThatSpoilsAFill(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.CompactAfter = 1 }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.keys[0].deletes, w.keys[0].fills = true, true
		ahead := stamp.Version{Time: w.now + w.offset + 240*ms, Rand: 1}
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Del, ID: ahead}, 0, near, newSession(), nil)))
		w.runFor(150 * ms)
		fresh := w.ask(&call{m: far, keys: []int{0}, session: newSession(), op: gateway.Op{Plain: true}})
		miss := &call{m: far, keys: []int{0}, session: fresh.session}
		w.finalCall(miss)
		missed := w.moment()
		for _, p := range pipesBetween(w.regions[0], w.regions[1]) {
			w.jamPipe(p, 40*ms)
		}
		wrote := w.set(near, 0, newSession())
		for _, p := range pipesBetween(w.regions[1], w.regions[0]) {
			p.lag = 400 * ms
			defer func() { p.lag = 0 }()
		}
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, 0, far, miss.session, &missed)))
		for range 10 {
			w.runFor(20 * ms)
			w.get(far, 0, wrote)
		}
	})
}
