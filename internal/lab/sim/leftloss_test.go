package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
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
		w.expect(gateway.ErrLost, w.get(w.regions[1][0], 0, lost))
		fresh := w.set(w.machines[0], 0, newSession())
		w.shows(w.get(w.regions[1][0], 0, fresh), w.lastWrite())
	})
}

// No write depends on the destroyed one, so the old shard judged each session by its times.
func TestAChangeOfScopeEndsOnlyTheSessionsThatALossHad(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, asItIs, func(w *world) {
		entry, key := w.regions[1][0], w.keys[0].prefix()+"cart"
		w.runFor(second)
		spared := w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token
		w.runFor(second)
		mend := w.isolateRegion(1)
		lost := w.must(entry, key, gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
		w.wipe(w.regions[1])
		w.giveUp(1, w.groups(1)[0], w.regions[1])
		w.runFor(second)
		mend()
		startAll(w.regions[1])
		w.awaitReady()
		w.runFor(2 * verdictWithin)
		moved := w.must(entry, key, gateway.Op{Kind: gateway.Get, Token: spared}).Token
		w.expectNoMissInScope(1<<0, key, lost)
		stopAll(w.regions[0][:1])
		startAll(w.regions[0][:1])
		w.runFor(2 * second)
		for _, t := range []token.Token{spared, moved} {
			w.must(w.machines[0], key, gateway.Op{Kind: gateway.Get, Token: t})
		}
		w.expectLostKey(w.machines[0], key, lost)
	})
}

func (w *world) expectLostKey(m *machine, key string, t token.Token) {
	if err := w.do(m, key, gateway.Op{Kind: gateway.Get, Token: t}).Err; !errors.Is(err, gateway.ErrLost) {
		w.failf("the token gave %v", err)
	}
}

// The restore's loss has two histories, which the table cannot describe.
func TestAChangeOfScopeEndsNoSessionFromBeforeABackup(t *testing.T) {
	expectFailure(t, "needless LOST", "after the change, LOST", Disaster, []int{6}, twoShards, func(w *world) {
		entry, key := w.machines[3], w.keys[2].prefix()+"cart"
		w.runFor(second)
		early := w.must(entry, key, gateway.Op{Kind: gateway.Get}).Token
		w.destroyByRestore(w.machines[:3])
		w.awaitReady()
		w.runFor(2 * verdictWithin)
		w.must(entry, key, gateway.Op{Kind: gateway.Get, Token: early})
		w.propose(2, 1<<0)
		w.awaitScopes()
		w.runFor(second)
		if err := w.do(entry, key, gateway.Op{Kind: gateway.Get, Token: early}).Err; err != nil {
			w.failf("after the change, %v", err)
		}
	})
}

func TestAWriteToAnAbandonedScopeIsReportedOnceThatIsRemoved(t *testing.T) {
	direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
		entry, key := w.machines[3], w.keys[0].prefix()+"cart" // it holds no replica
		w.propose(0, 1<<1)
		w.awaitScopes()
		lost := w.must(entry, key, gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
		resident := w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token
		w.runFor(second)
		w.retire()
		w.runFor(sealWithin)
		w.propose(0, topology.Everywhere)
		w.awaitScopes()
		w.runFor(second)
		w.must(entry, key, gateway.Op{Kind: gateway.Get, Token: w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token})
		w.must(entry, "price", gateway.Op{Kind: gateway.Set, Token: resident})
		w.must(entry, "price", gateway.Op{Kind: gateway.Get, Token: lost})
		w.expectLostKey(entry, key, lost)
	})
}

// Its times are those of a session that began afterwards, so only an era tells them apart.
func TestAReaderOfADependentIsToldOfAnAbandonedScopesWrite(t *testing.T) {
	for name, regions := range map[string]topology.RegionSet{"removed": topology.Everywhere, "moved": 1 << 0} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) { w.outliveAbandonedScopes(regions) })
		})
	}
}

func (w *world) outliveAbandonedScopes(regions topology.RegionSet) {
	entry, key := w.machines[0], w.keys[0].prefix()+"cart"
	for scope := range 2 {
		w.propose(scope, 1<<1)
		w.awaitScopes()
	}
	writer := w.must(entry, key, gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
	w.must(entry, "price", gateway.Op{Kind: gateway.Set, Value: []byte("455"), Token: writer})
	w.runFor(second)
	reader := w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token
	w.retire()
	w.expectNoMissInScope(regions, key, reader)
	later := w.must(entry, "price", gateway.Op{Kind: gateway.Get}).Token
	joined := later
	joined.Merge(&reader)

	w.propose(1, regions)
	w.awaitScopes()
	stopAll(w.regions[0])
	startAll(w.regions[0])
	w.runFor(verdictWithin)
	for _, m := range w.regions[0] {
		w.must(m, key, gateway.Op{Kind: gateway.Get, Token: later})
		reader = w.must(m, "price", gateway.Op{Kind: gateway.Get, Token: reader}).Token
		w.expectLostKey(m, key, reader)
		w.expectLostKey(m, key, joined)
	}
}

// Unlike a shard's loss, it takes no record of the times that tokens were given.
func TestAnAbandonedScopesEraLetsNoLostHistoryPastTheEntryServer(t *testing.T) {
	direct(t, Disaster, []int{3, 3, 3}, syncingAlways, func(w *world) {
		w.propose(3, 1<<2)
		w.awaitScopes()
		lost := w.loseToRestore(second, 0)
		w.expectLostEverywhere("after the restore", lost)
		w.retire()
		w.propose(3, topology.Everywhere)
		w.awaitScopes()
		w.runFor(verdictWithin)
		if w.machines[0].node.Judge(lost).Everywhere == "" {
			w.failf("the token is left to the replicas")
		}
	})
}

// A restore of every disk leaves no loss on record, and the new groups have had no outage.
func TestAWriteJustAfterABackupIsReportedAfterAChangeOfScope(t *testing.T) {
	direct(t, Disaster, []int{3, 3}, syncingAlways, func(w *world) {
		key := w.keys[0].prefix() + "cart"
		w.runFor(second)
		backUp(w.machines)
		w.runFor(30 * ms)
		lost := w.must(w.machines[0], key, gateway.Op{Kind: gateway.Set, Value: []byte("455")}).Token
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
	if w.do(w.machines[0], key, gateway.Op{Kind: gateway.Get, Token: t}).Err == nil {
		w.failf("the token gave a miss")
	}
}
