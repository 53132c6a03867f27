package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		evicts, want bool
		prepare      func(*Replica)
	}{
		"evicted":                      {evicts: true, want: true, prepare: func(s *Replica) { s.intake.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"evicted before its copy":      {want: true, prepare: func(s *Replica) { s.intake.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"perhaps evicted long ago":     {want: true, prepare: func(s *Replica) { s.store.HasEvicted, s.store.Forgot = true, true }},
		"where nothing is evicted yet": {evicts: true, prepare: func(*Replica) {}},
		"never written":                {prepare: func(*Replica) {}},
		"perhaps copied from a region that evicts": {want: true, prepare: func(s *Replica) {
			s.env.Map.Regions[1], s.origins[1].far.Evicts, s.store.Forgot = &topology.Region{}, true, true
		}},
		"only other keys were evicted": {prepare: func(s *Replica) { s.store.HasEvicted = true }},
		"deleted": {evicts: true, prepare: func(s *Replica) {
			e := remoteEntry(start, 0, 0)
			e.Flags = mvcc.Dead
			s.intake.admit(e)
			settleAll(s)
		}},
	} {
		s, _ := activeReplica()
		s.env.Reclaimer = mvcc.NewReclaimer(scratch.InMemory(), c.evicts)
		c.prepare(s)
		s.purged, s.watermark = start-stamp.Second, stamp.Vector{start + ms, start + ms}
		value := s.reads.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Read: wire.ReadArgs{Versions: true}}).Values[0]
		if value.Found || value.Retained != c.want {
			t.Errorf("%s: the read gives %+v", name, value)
		}
	}
}

func TestSuchAnExpiryDeletesOnlyWhatItsReplicaHadHad(t *testing.T) {
	const line, evicted = start - 9*stamp.Second, start - 5*stamp.Second
	evict := func(s *Replica) { settleEach(s, remoteEntry(evicted, 0, 3)); evictAll(t, s) }
	for name, c := range map[string]struct {
		prepare  func(*Replica)
		lastGone stamp.Time
	}{
		"in memory": {evict, evicted},
		"on disk": {func(s *Replica) {
			evict(s)
			s.store.Limits.Expired = start + stamp.Second
			if mvcc.NewReclaimer(scratch.InMemory(), false).Reclaim([]*mvcc.Store{s.store}, mvcc.Goal{}); s.store.ArchivedBytes() == 0 {
				t.Fatal("the tombstone is not on disk")
			}
		}, evicted},
		"purged": {func(s *Replica) { s.id.Holes, s.store.Forgot = true, true }, line - 1},
	} {
		s, _ := activeReplica()
		c.prepare(s)
		s.purged, s.watermark = line+s.env.Tuning.Grace, stamp.Vector{start + ms, start + ms}
		outline := s.reads.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Read: wire.ReadArgs{Versions: true}}).Values[0].Outline
		for _, written := range []stamp.Time{c.lastGone - stamp.Second, c.lastGone, c.lastGone + 2} {
			for first := range 2 {
				entries := []*mvcc.Entry{remoteEntry(written, 0, 3), remoteEntry(start, 0, 0)}
				entries[1].Record = mvcc.Retimed(outline, stamp.Version{Time: start}, 0)
				if got := settledFrom(entries[first], entries[1-first]); (len(got.Value) > 0) != (written > c.lastGone) {
					t.Errorf("with the tombstone %s, a value from %d after it is %+v", name, written-c.lastGone, got)
				}
			}
		}
	}
}

// settledFrom returns the record of a new replica at which each entry has settled in turn.
func settledFrom(entries ...*mvcc.Entry) mvcc.Record {
	s, _ := activeReplica()
	return settleEach(s, entries...)
}

func settleEach(s *Replica, entries ...*mvcc.Entry) mvcc.Record {
	for _, e := range entries {
		e.Coordinator = 1
		s.intake.admit(e)
		settleAll(s)
	}
	key := []byte("fare")
	got, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	return got
}
