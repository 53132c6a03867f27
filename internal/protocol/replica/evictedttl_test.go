package replica

import (
	"slices"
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
		"evicted":                  {evicts: true, want: true, prepare: func(s *Replica) { s.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"evicted before its copy":  {want: true, prepare: func(s *Replica) { s.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"perhaps evicted long ago": {evicts: true, want: true, prepare: func(*Replica) {}},
		"never written":            {prepare: func(*Replica) {}},
		"perhaps copied from a region that evicts": {want: true, prepare: func(s *Replica) {
			s.env.Map.Regions[1], s.origins[1].far.Evicts = &topology.Region{}, true
		}},
		"deleted": {evicts: true, prepare: func(s *Replica) {
			e := remoteEntry(start, 0, 0)
			e.Flags = mvcc.Dead
			s.admit(e)
			settleAll(s)
		}},
	} {
		s, _ := activeReplica()
		s.env.Reclaimer = mvcc.NewReclaimer(scratch.InMemory(), c.evicts)
		c.prepare(s)
		s.watermark = stamp.Vector{start + ms, start + ms}
		value := s.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Versions: true}).Values[0]
		if value.Found || value.Retained != c.want {
			t.Errorf("%s: the read gives %+v", name, value)
		}
	}
}

func TestSuchExpiriesChangeOnlyAValueThatTheirReplicaHadHad(t *testing.T) {
	// They are logged late, as by a replica that was paused.
	const old, had, made, deadline = start - 9*stamp.Second, start - 3*stamp.Second, start - 2*stamp.Second, start + 60*stamp.Second
	for name, c := range map[string]struct {
		logged, stable, expires stamp.Time
		changes                 []stamp.Time
		want                    stamp.Time
	}{
		"with no end":           {old, had, 0, []stamp.Time{deadline}, deadline},
		"with a later end":      {old, had, deadline + ms, []stamp.Time{deadline}, deadline},
		"that slides":           {old, had, 0, []stamp.Time{deadline, deadline + ms}, deadline + ms},
		"made to persist":       {old, had, 0, []stamp.Time{deadline, 0}, 0},
		"with a sooner end":     {old, had, deadline - ms, []stamp.Time{deadline - 2*ms, deadline}, deadline - ms},
		"that had ended":        {old, had, made - ms, []stamp.Time{deadline}, made - ms},
		"that one of them ends": {old, had, 0, []stamp.Time{made, deadline}, made},
		"from behind a cut":     {had + ms, had, 0, []stamp.Time{deadline}, 0},
		"later, with an old ID": {made + 5*ms, start, 0, []stamp.Time{deadline}, 0},
	} {
		for _, backwards := range []bool{false, true} {
			value := remoteEntry(c.logged, 0, 3)
			value.Version.Time, value.Expires = old, c.expires
			entries := []*mvcc.Entry{value}
			for i, change := range c.changes {
				entries = append(entries, touchEntry(start-stamp.Time(i), made+stamp.Time(i), c.stable, change))
			}
			if backwards {
				slices.Reverse(entries)
			}
			if got := settledFrom(entries...); got.Flags != 0 || got.Expires != c.want {
				t.Errorf("a value %s (backwards: %v) is %+v; want it to end at %d", name, backwards, got, c.want)
			}
		}
	}
}

func TestAnEvictedFillSlidesWhereItIsStillHeld(t *testing.T) {
	const filled, slides = start - 9*stamp.Second, 40
	for stable, survives := range map[stamp.Time]bool{filled + ms: true, filled - ms: false} {
		fill := remoteEntry(filled, 0, 3)
		miss := mvcc.Miss{Version: stamp.Version{Time: filled - stamp.Second}, Through: filled - stamp.Second}
		fill.Record = mvcc.NewFill(miss, filled, []byte("455"), 0, 0)
		entries := []*mvcc.Entry{fill}
		for at := start - slides; at <= start; at++ {
			entries = append(entries, touchEntry(at, at, stable, at+60*stamp.Second))
		}
		got := settledFrom(entries...)
		if mvcc.Live(&got, start) != survives || survives && got.Expires != start+60*stamp.Second {
			t.Errorf("after expiries whose replica had had it (%v), a fill is %+v", survives, got)
		}
	}
}

func TestAnExpiryReachesAValueThatWasEvictedInACut(t *testing.T) {
	const cut, written, deadline = start - 9*stamp.Second, start - 8*stamp.Second, start + stamp.Second
	for name, c := range map[string]struct {
		onDisk           bool
		made, held, want stamp.Time
	}{
		"the same value":         {made: start, held: written, want: deadline},
		"its tombstone on disk":  {onDisk: true, made: start, held: written, want: deadline},
		"another value":          {made: start, held: written + 1},
		"one that came after it": {made: written - 1, held: written},
	} {
		s, _ := activeReplica()
		settleEach(s, remoteEntry(written, 0, 3))
		evictAll(t, s)
		if c.onDisk {
			s.store.Limits.Expired = deadline
			mvcc.NewReclaimer(scratch.InMemory(), false).Reclaim([]*mvcc.Store{s.store}, mvcc.Goal{})
		}
		if onDisk := s.store.ArchivedBytes() > 0; onDisk != c.onDisk {
			t.Fatalf("%s: the tombstone is on disk: %v", name, onDisk)
		}
		if got := settledFrom(remoteEntry(c.held, 0, 3), touchAt(s, start, c.made, cut, deadline)); got.Flags != 0 || got.Expires != c.want {
			t.Errorf("%s: it is %+v; want it to end at %d", name, got, c.want)
		}
	}
}

func TestASecondExpiryOfAnEvictedValueMayComeLate(t *testing.T) {
	const made, deadline = start - 3*stamp.Second, start - 2*stamp.Second
	for _, comes := range []bool{true, false} {
		s, _ := activeReplica()
		sweep := func(limits mvcc.Limits) {
			s.store.Limits = limits
			mvcc.NewReclaimer(scratch.InMemory(), false).Reclaim([]*mvcc.Store{s.store}, mvcc.Goal{TombstoneBytes: 1 << 20})
		}
		settleEach(s, remoteEntry(made-stamp.Second, 0, 3), touchEntry(made, made, made, deadline))
		sweep(mvcc.Limits{Expired: start})
		if comes {
			settleEach(s, touchEntry(made+ms, made+ms, made, 0))
		}
		sweep(mvcc.Limits{Expired: start + 60*stamp.Second, Purge: start})
		sweep(mvcc.Limits{Expired: start + 80*stamp.Second, Purge: start})
		if got := settleEach(s); (got.Flags == 0) != comes || mvcc.Live(&got, start) != comes {
			t.Errorf("with a second expiry (%v), the value is %+v", comes, got)
		}
	}
}

// This is expected to fail, for the known issue of their memory.
func TestAValueThatAnExpiryOfItsEvictedCopyEndsIsFreedAtOnce(t *testing.T) {
	const made = start - 3*stamp.Second
	s, _ := activeReplica()
	settleEach(s, remoteEntry(made-stamp.Second, 0, 3), touchEntry(made, made, made, made+stamp.Second))
	s.store.Limits.Expired = start
	mvcc.NewReclaimer(scratch.InMemory(), false).Expire([]*mvcc.Store{s.store})
	if got := settleEach(s); got.Flags == 0 {
		t.Log("expected to fail, for a known issue: a value is held 2 s after its end")
	} else {
		t.Error("the value was freed, so the known issue is gone")
	}
}

func touchEntry(logged, made, stable, deadline stamp.Time) *mvcc.Entry {
	s, _ := activeReplica()
	return touchAt(s, logged, made, stable, deadline)
}

func touchAt(s *Replica, logged, made, stable, deadline stamp.Time) *mvcc.Entry {
	e := remoteEntry(logged, 0, 0)
	e.Record = mvcc.Touch(stamp.Version{Time: made}, deadline)
	s.store.DateTouch(e.Key, &e.Record, stable)
	return e
}

// settledFrom returns the record of a new replica at which each entry has settled in turn.
func settledFrom(entries ...*mvcc.Entry) mvcc.Record {
	s, _ := activeReplica()
	return settleEach(s, entries...)
}

func settleEach(s *Replica, entries ...*mvcc.Entry) mvcc.Record {
	for _, e := range entries {
		e.Coordinator = 1
		s.admit(e)
		settleAll(s)
	}
	key := []byte("fare")
	got, _ := s.held.Find(keyspace.Hash(key), key, &mvcc.Everything)
	return got
}
