package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// anyEntries returns entries of one key, of every kind and type, with copies of some.
func anyEntries(r *rand.Rand) []*Entry {
	someTime := func() stamp.Time { return longAgo + stamp.Time(r.IntN(20))*stamp.Second }
	entries := story(r)
	for _, e := range entries {
		if e.Flags&Filled == 0 {
			e.Type = table.Type(e.Version.Rand % uint64(table.Types))
		}
		if e.Flags == 0 {
			e.Value = fmt.Append(nil, e.Version)
		}
	}
	for range r.IntN(5) {
		id, of := stamp.Version{Time: someTime(), Rand: r.Uint64()}, entries[r.IntN(len(entries))]
		record := of.Original()
		switch r.IntN(7) {
		case 0:
			record = Mark{Version: id}.Record()
		case 1:
			record = Mark{Version: of.Rank()}.Record()
		case 4:
			record = Retimed(Forgotten(min(someTime(), someTime())), id, 0)
		case 2, 5:
			if record.Flags&Dead == 0 {
				record = Retimed(&record, id, id.Time+longAgo)
			}
		case 3:
			record = Tombstone(&record, 0)
			if h := historyOf(&record); of.Flags&Dead == 0 && r.IntN(2) == 0 {
				h.evicted = longAgo
				record.History = h.appendTo(nil, &record)
			}
		}
		entries = append(entries, stamped(stamp.Log(r.IntN(5)), someTime(), record))
	}
	return entries
}

// joinAnyhow joins the entries in a random order and grouping, and some of them several times.
func joinAnyhow(r *rand.Rand, entries []*Entry) Record {
	var records []Record
	for _, e := range entries {
		records = append(records, tombstoneRules{}.Join(Record{}, e.Original()))
	}
	for len(records) > 1 {
		r.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		records[1] = tombstoneRules{}.Join(records[0], records[1])
		if r.IntN(4) > 0 {
			records = records[1:]
		}
	}
	return records[0]
}

// outcome is all that a read learns from a record.
func outcome(r *Record) string {
	if r.Flags&Dead != 0 {
		return fmt.Sprint(r.Version, r.Flags, r.Type, retimingOf(r))
	}
	return fmt.Sprint(r.Version, r.Flags, r.Type, retimingOf(r), r.Expires, string(r.Value), IsHint(r))
}

// agree reports whether two results of the same entries are the same. A fill whose value was freed before
// its twin's change of TTL came may stay a miss, and must agree in all else.
func agree(entries []*Entry, a, b *Record, same bool) bool {
	freed := slices.ContainsFunc(entries, func(e *Entry) bool {
		return e.Version == a.Version && e.Flags == Dead|Filled || a.Version.Time < EndsBefore(&e.Record)
	})
	twin := slices.ContainsFunc(entries, func(e *Entry) bool {
		return e.Version != a.Version && e.isRetiming() && retimingOf(&e.Record) == retimingOf(a)
	})
	return same || freed && twin && a.Version == b.Version && retimingOf(a) == retimingOf(b) && (a.Flags|b.Flags)&Dead != 0
}

func TestOrderAndRepetitionMakeNoDifferenceToAJoin(t *testing.T) {
	kinds := map[Kind]int{}
	for seed := range uint64(10000) {
		r := rand.New(rand.NewPCG(seed, 0))
		entries := anyEntries(r)
		a, b := joinAnyhow(r, entries), joinAnyhow(r, entries)
		if !agree(entries, &a, &b, outcome(&a) == outcome(&b) && bytes.Equal(a.History, b.History)) {
			t.Fatalf("seed %d gives both %s and %s, with\n%+v and\n%+v", seed, outcome(&a), outcome(&b), historyOf(&a), historyOf(&b))
		}
		kinds[KindOf(&a)]++
	}
	for kind := range TTLChange + 1 {
		if kinds[kind] < 100 {
			t.Errorf("only %d stories end in kind %d", kinds[kind], kind)
		}
	}
}

func TestLookupsAndThinnedBacklogsAgreeWithTheJoin(t *testing.T) {
	arena := slab.NewOnHeap()
	for seed := range uint64(10000) {
		r := rand.New(rand.NewPCG(seed, 0))
		entries := anyEntries(r)
		want := joinAnyhow(r, entries)
		check := func(when string, s *Store) {
			if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); !agree(entries, &got, &want, outcome(&got) == outcome(&want)) {
				t.Fatalf("seed %d, %s: found %s, but the join is %s", seed, when, outcome(&got), outcome(&want))
			}
		}
		s, thinned := inAnyOrder(r, arena, entries)
		check("before settling", s)
		s.Settle(math.MaxInt)
		check("after settling", s)
		thinned.Clear()
		for _, e := range entries {
			if s.LacksEntry(e) {
				t.Fatalf("seed %d: the store lacks %+v, which it has settled", seed, e)
			}
			if !s.Replaced(e) {
				thinned.Add(new(*e))
			}
		}
		check("without the replaced entries", thinned)
		s.Clear()
		thinned.Clear()
	}
}
