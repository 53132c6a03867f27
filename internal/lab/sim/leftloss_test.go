package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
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

// A retirement begins no era, so its token is that of any session which began afterwards.
func TestAReaderOfADependentIsToldOfAnAbandonedScopesWrite(t *testing.T) {
	expectFailure(t, "a change of scope after a loss", "gave a miss", Chaos, []int{3, 3}, asItIs, func(w *world) {
		entry, key := w.machines[0], w.keys[0].prefix()+"cart"
		w.propose(0, 1<<1)
		w.awaitScopes()
		writer := w.must(entry, key, node.Op{Kind: node.Set, Value: []byte("455")}).Token
		w.must(entry, "price", node.Op{Kind: node.Set, Value: []byte("455"), Token: writer})
		w.runFor(second)
		reader := w.must(entry, "price", node.Op{Kind: node.Get}).Token
		w.retire()
		w.runFor(sealWithin)
		w.expectNoMissInScope(topology.Everywhere, key, reader)
	})
}

// A restore of every disk leaves no loss on record, and the new groups have had no outage.
func TestAWriteJustAfterABackupIsReportedAfterAChangeOfScope(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		key := w.keys[0].prefix() + "cart"
		w.runFor(second)
		backUp(w.machines)
		w.runFor(30 * ms)
		lost := w.must(w.machines[0], key, node.Op{Kind: node.Set, Value: []byte("455")}).Token
		w.restoreWhole(w.machines)
		startAll(w.machines)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expectNoMissInScope(1<<0, key, lost)
	})
}

func (w *world) expectNoMissInScope(regions topology.RegionSet, key string, t token.Token) {
	w.propose(0, regions)
	w.awaitScopes()
	w.runFor(second)
	if w.do(w.machines[0], key, node.Op{Kind: node.Get, Token: t}).Err == nil {
		w.failf("the token gave a miss")
	}
}
