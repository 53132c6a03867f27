package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// The key's new shard knows nothing of the loss.
func TestALostWriteIsReportedAfterAChangeOfScope(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		mend := w.isolateRegion(1)
		lost := w.set(w.regions[1][0], 0, newSession())
		w.destroy(1, 0)
		mend()
		w.awaitReady()
		w.runFor(3 * second)
		w.propose(0, 1<<1)
		w.awaitScopes()
		w.runFor(second)
		w.expect(node.ErrLost, w.get(w.regions[1][0], 0, lost))
		fresh := w.set(w.machines[0], 0, newSession())
		w.shows(w.get(w.regions[1][0], 0, fresh), w.lastWrite())
	})
}

func TestAWriteToAnAbandonedScopeIsReportedOnceThatIsRemoved(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
		entry, key := w.machines[3], w.keys[0].prefix()+"cart" // it holds no replica
		w.propose(0, 1<<1)
		w.awaitScopes()
		lost := w.must(entry, key, node.Op{Kind: node.Set, Value: []byte("455")}).Token
		resident := w.must(entry, "price", node.Op{Kind: node.Get}).Token
		w.runFor(second)
		w.retire()
		w.runFor(sealWithin)
		w.propose(0, topology.Everywhere)
		w.awaitScopes()
		w.runFor(second)
		w.must(entry, key, node.Op{Kind: node.Get, Token: resident})
		w.must(entry, "price", node.Op{Kind: node.Get, Token: lost})
		if err := w.do(entry, key, node.Op{Kind: node.Get, Token: lost}).Err; !errors.Is(err, node.ErrLost) {
			w.failf("the token gave %v", err)
		}
	})
}
