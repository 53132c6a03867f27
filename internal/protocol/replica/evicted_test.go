package replica

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func settleAll(s *Replica) {
	s.store.Horizon.Merge(&stamp.Vector{start + ms, start + ms})
	s.intake.refill()
	s.store.Settle(math.MaxInt)
}

// evictAll has a replica settle and then evict all that it holds.
func evictAll(t *testing.T, s *Replica) {
	t.Helper()
	settleAll(s)
	goal := mvcc.Goal{Excess: math.MaxInt32, TombstoneBytes: math.MaxInt32}
	if out := mvcc.NewReclaimer(scratch.InMemory(), true).Reclaim([]*mvcc.Store{s.upkeep.Store()}, goal); out.Evicted == 0 {
		t.Fatal("nothing was evicted")
	}
}

// copySettled gives s the settled records of source, in one step of a copy.
func copySettled(t *testing.T, s, source *Replica, scope int) {
	t.Helper()
	from := topology.MakeID(0, 2)
	s.copying.beginCopy(from, scope)
	state := source.copySource.newState()
	state.Step, state.Life = s.copying.request.Step, 1
	source.scanInto(state, 0, math.MaxInt, 0)
	var w wire.Writer
	w.Put(0, state)
	_, m, _, err := new(wire.Reader).Next(w.Take())
	if err != nil {
		t.Fatal(err)
	}
	s.Receive(from, m)
}

func TestAnEvictionTakesNoValueFromAnotherReplica(t *testing.T) {
	written := mvcc.Record{Version: stamp.Version{Time: start - ms}, Value: []byte("455")}
	filled := mvcc.NewFill(mvcc.Miss{Version: written.Version}, start, written.Value, 0, 0)
	for _, record := range []mvcc.Record{written, filled} {
		entry := func() *mvcc.Entry {
			e := remoteEntry(start, 0, 0)
			e.Record, e.Coordinator = record, 1
			return e
		}
		source, _ := activeReplica()
		source.intake.admit(entry())
		evictAll(t, source)
		for name, c := range map[string]struct{ before, after func(*Replica) }{
			"settled":      {before: func(s *Replica) { s.intake.admit(entry()); settleAll(s) }},
			"unsettled":    {before: func(s *Replica) { s.intake.admit(entry()) }},
			"on disk":      {before: func(s *Replica) { s.spilled.Add(entry()) }},
			"still to get": {after: func(s *Replica) { s.intake.admit(entry()) }},
		} {
			for _, scope := range []int{wholeCopy, 1} {
				s, _ := activeReplica()
				if c.before != nil {
					c.before(s)
				}
				if copySettled(t, s, source, scope); c.after != nil {
					c.after(s)
				}
				for range 2 {
					key := entry().Key
					if shown, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.View{At: stamp.Vector{start + ms, start + ms}}); !mvcc.Live(&shown, start) {
						t.Errorf("a replica that has the value %s finds %+v after a copy with scope %d", name, shown, scope)
					}
					settleAll(s)
				}
			}
		}
	}
}
