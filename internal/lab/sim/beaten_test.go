package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The regional cut passes the replica, which gets the message's write from a peer, and not the one that beats it.
func TestAReplicaThatIsBehindShowsNoWriteThatItsOwnPastBeats(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		home, far := w.regions[0], w.regions[1]
		behind, sender := home[2], newSession()
		w.runFor(second)
		late := w.newMessage(&sender)
		defer w.cutBetween(home[2:], far)()
		w.cutPipes(200*ms, behind.pipes[0], behind.pipes[1]) // so it cannot ask for repair
		wrote := w.setSoon(far[0], 0)
		beats, stamped := w.lastWrite(), wrote.op.Token.Past()[1]
		w.expect(gateway.ErrStale, w.ask(w.deliveryOf(gateway.Del, late, 0, wrote.session)))
		for range 30 { // from before the delete is shown until it has settled
			read := &call{m: behind, keys: []int{0}, session: newSession()}
			read.then = func(*call) {
				if read.op.Err == nil && read.op.Token.Cut[1] >= stamped {
					w.shows(read, beats)
				}
			}
			w.send(read, 0)
			w.runFor(4 * ms)
		}
		w.runFor(second)
		w.shows(w.get(behind, 0, newSession()), beats)
	})
}

// The cut passes the group that is down, so the shard stays behind the horizon.
func TestADeletedKeyIsReadWhileAnotherRegionsGroupIsDown(t *testing.T) {
	direct(t, Chaos, []int{3, 6}, twoShards, func(w *world) {
		entry, down := w.machines[0], w.regions[1][3:]
		w.runFor(second)
		stopAll(down)
		defer startAll(down)
		w.runFor(5 * second)
		w.made(w.issue(gateway.Op{Kind: gateway.Del}, 1, entry, newSession(), nil))
		w.runFor(second)
		w.shows(w.get(entry, 1, newSession()), oracle.Miss)
	})
}
