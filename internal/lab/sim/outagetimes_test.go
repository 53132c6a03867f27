package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Stories in which a session gets a time that a restarted group might take for one of its outage.

// The lone replica does not know yet that its group is out. The token's time is that of an expiry.
func TestAFillThatBeginsInAnOutageIsTakenAfterIt(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.tuning.WriteWait = 500 * ms }, func(w *world) {
		survivor, pair := w.machines[0], w.machines[1:]
		w.keys[0].fills = true
		w.runFor(second)
		stopAll(pair)
		w.runFor(750 * ms)
		miss := &call{m: survivor, keys: []int{0}, session: newSession()}
		w.finalCall(miss)
		missed := w.moment()
		t, err := token.Parse([]byte(miss.session.token))
		if err != nil {
			w.failf("%v", err)
		}
		t.Now = survivor.clock()
		miss.session.token = t.String()
		w.runFor(100 * ms)
		startAll(pair)
		w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Fill, Ticket: miss.op.Results[0].Ticket}, 0, survivor, miss.session, &missed)))
	})
}

// The other region has heard a watermark that was later than the last one journalled. Its replicas
// are all down when the first region asks what they had heard, and catch up from each other.
func TestATimeThatAnotherRegionWasToldIsServedAfterARestart(t *testing.T) {
	for delay := stamp.Time(0); delay < 100*ms; delay += 13 * ms {
		t.Run(delay.Duration().String(), func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				home, far := w.regions[0], w.regions[1]
				w.runFor(second + delay)
				mend := w.cutBetween(home, far[:1])
				mendPeers := w.cutBetween(far[1:], far[:1])
				w.runFor(w.between(30*ms, 60*ms))
				stopAll(home)
				w.runFor(200 * ms)
				read := w.get(far[1], fare, newSession())
				stopAll(far[1:])
				mend()
				mendPeers()
				startAll(home)
				w.runFor(2 * second)
				mend = w.cutBetween(home, far[1:])
				startAll(far[1:])
				w.runFor(2 * second)
				mend()
				w.runFor(verdictWithin)
				w.expect(nil, w.get(home[0], fare, read.session))
			})
		})
	}
}

// The second replica stops as the two resume, before it has journalled a watermark.
func TestATimeThatOnlyALostDiskShowedIsServed(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		first, pair := w.machines[0], w.machines[:2]
		w.runFor(second)
		stopAll(w.machines)
		w.runFor(2 * second)
		startAll(pair)
		w.runUntil(w.now+recoverWithin, first.ready)
		pair[1].stop(ms)
		w.runFor(100 * ms)
		read := w.get(first, fare, newSession())
		w.expect(nil, read)
		restore(pair[:1])
		w.runFor(second)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expect(nil, w.get(first, fare, read.session))
	})
}
