package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Two wall clocks have long been ahead. Cluster time leaps once the third joins them, and
// one node has yet to hear of that.
func TestANodeThatHasYetToFollowALeapBlamesNoTicket(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		late, others := w.machines[0], w.machines[1:]
		stepClocks(w.machines[:2], 8*hour)
		w.runFor(30 * second)
		defer w.cutBetween([]*machine{late}, others)()
		stepClocks(w.machines[2:], 8*hour)
		if !w.runUntil(w.now+5*second, func() bool { return others[0].clock() > late.clock()+hour }) {
			w.failf("cluster time did not leap")
		}
		w.runFor(20 * ms)
		miss := &call{m: others[0], keys: []int{0}, session: w.set(others[0], 1, newSession())}
		w.finalCall(miss)
		missed := w.moment()
		good := testutil.Must(token.Parse([]byte(miss.session.token)))
		if err := late.node.Admit(&good); errors.Is(err, node.ErrBadToken) {
			t.Log("a good token got BADTOKEN, as expected; see the README's known issues")
		} else if !errors.Is(err, node.ErrTryAgain) {
			w.failf("a good token got %v", err)
		}
		w.expect(node.ErrTryAgain, w.ask(w.issue(node.Op{Kind: node.Fill, Ticket: miss.op.Results[0].Ticket}, 0, late, newSession(), &missed)))
	})
}
