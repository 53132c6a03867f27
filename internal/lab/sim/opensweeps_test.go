package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// These stories show more needless refusals and misses that are still open; see open_test.go.

// Three nodes are drained. They refuse the call, and do not say who holds their replicas now.
func TestANodeWhoseMapIsLateServesWhileItsRegionShrinks(t *testing.T) {
	expectFailure(t, "TRYAGAIN while a cluster shrinks", "gave TRYAGAIN", Chaos, []int{7}, asItIs, func(w *world) {
		entry := w.machines[6]
		w.runFor(second)
		entry.mapsFrom = w.now + 3*second
		w.moveGroup(w.machines[3:6])
		w.expect(nil, w.get(entry, fare, newSession()))
	})
}

// The miss must put a time from after the outage into its token. It takes the watermark, which has moved on by when the disk shows it.
func TestAValueThatExpiredInAnOutageIsAMissAtOnceInAScope(t *testing.T) {
	syncing := func(p *plan) { p.syncAlways, p.syncTime = true, 4*ms }
	expectFailure(t, "TRYAGAIN for a value that expired in an outage", "gave TRYAGAIN no replica could cover", Chaos, []int{3, 3}, homed(syncing), func(w *world) {
		near := w.regions[0]
		w.runFor(second)
		w.propose(fare, 1<<0)
		w.awaitScopes()
		w.runFor(second)
		w.keys[fare].ttls = true
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, TTL: 300 * ms}, fare, near[0], newSession(), nil)))
		stopAll(near)
		w.runFor(500 * ms)
		startAll(near)
		w.awaitReady()
		w.load(near[0], 20, ms)
		w.runFor(100 * ms)
		for _, m := range slices.Repeat(near, 3) {
			w.expect(nil, w.get(m, fare, newSession()))
		}
	})
}

// No group has served yet, so no journal has a time from which the clocks could go on.
func TestAStampFromBeforeTheFoundingOutlivesARebootOntoSlowClocks(t *testing.T) {
	w := newWorld(0, Options{})
	sent := gateway.Op{Kind: gateway.Stamp, Done: func(*gateway.Op) {}}
	w.after(10*ms, func() { w.cutPipes(second, pipesBetween(w.machines[:3], w.machines[:3])...) })
	w.after(800*ms, func() { w.machines[3].submit(&sent) })
	w.after(900*ms, func() {
		rebootAll(w.machines)
		stepClocks(w.machines, -5*second)
	})
	w.after(second, func() { startAll(w.machines) })
	var err error
	result := w.tell(Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		err = w.attempt(w.machines[3], gateway.Op{Keys: [][]byte{seat}, Token: sent.Token}).Err
	})
	if result.Err != nil || sent.Err != nil || err != nil && !strings.Contains(err.Error(), "TRYAGAIN the token is ahead") {
		t.Fatalf("the run gave %v, the stamp %v, and the read %v", result.Err, sent.Err, err)
	}
	testutil.ExpectFailure(t, err != nil, "TRYAGAIN until cluster time has caught up")
}

// The gateway that finds the value expired puts its view into the token, and no journal has been made to show that time.
func TestASessionThatSawAnUnfinishedWriteExpireOutlivesAKillOfEveryProcess(t *testing.T) {
	expectFailure(t, "LOST after a kill of every process", "LOST the token may depend", Chaos, []int{4}, asItIs, func(w *world) {
		reader, writer := w.deciders()[0], w.outsider()
		w.runFor(second + w.between(0, 50*ms))
		write := w.seatOp(gateway.Atomic, nil)
		write.Changes = []gateway.Change{{Key: seat, Value: seat, TTL: 20 * ms}, {Key: []byte("other"), Value: seat}}
		w.sendErrand(&errand{op: write, judge: func(*gateway.Op) {}}, writer, 0, func(*gateway.Op) {})
		w.stepUntil("its commit", func() bool {
			return slices.ContainsFunc(w.custody.changes[string(seat)], func(ch change) bool { return ch.written.Time != 0 })
		})
		w.pauseFor(writer, 200*ms)
		w.runFor(40 * ms)
		read := gateway.Op{Keys: [][]byte{seat}}
		read.Token = w.insist(reader, read).Token
		stopAll(w.machines)
		w.runFor(second)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.insist(reader, read)
	})
}

// That replica's node is still heard from, so each round of the decision waits 60 ms for it. Marks cause a second round.
func TestADecisionIsNotRefusedWhileItsFirstDeciderHearsNobody(t *testing.T) {
	expectFailure(t, "TRYAGAIN beside a node that hears nobody", "the decision gave TRYAGAIN", Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.runFor(second)
		w.load(order[0], 20, ms)
		w.cutPipes(second, pipesBetween(w.machines, order[:1])...)
		w.runFor(200 * ms)
		for at := 10 * ms; at < 130*ms; at += 2 * ms {
			w.after(at, func() {
				write := w.seatOp(gateway.Atomic, nil)
				write.Changes = []gateway.Change{{Key: seat, Value: seat}, {Key: []byte("other"), Value: seat}}
				w.sendErrand(&errand{op: write, judge: func(*gateway.Op) {}}, order[2], 0, func(*gateway.Op) {})
			})
		}
		if err := w.attempt(order[1], w.seatDecision("SET", "held", "XX")).Err; err != nil {
			w.failf("the decision gave %v", err)
		}
	})
}
