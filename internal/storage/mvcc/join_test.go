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

// rowMayBeGone reports whether the entries can be joined so that no record is left with the winner's
// row when its twin's change of TTL reaches it; see aims_test.go. Its own must have been
// freed, and the change must carry another row, or have lost its own to lower records.
func rowMayBeGone(entries []*Entry, winner *Record) bool {
	h := historyOf(winner)
	at := slices.IndexFunc(entries, func(e *Entry) bool {
		return e.Flags == Filled && e.isRetiming() && retimingOf(&e.Record) == h.retiming.id
	})
	if at < 0 || entries[at].Version == winner.Version {
		return false
	}
	freed := slices.ContainsFunc(entries, func(e *Entry) bool {
		return e.Version == winner.Version && e.Flags == Dead|Filled || winner.Version.Time < EndsBefore(&e.Record)
	})
	join := tombstoneRules{}.Join
	for _, a := range entries {
		for _, b := range entries {
			change := join(join(entries[at].Original(), a.Original()), b.Original())
			if change.Version != winner.Version && (change.Flags != Filled || historyOf(&change).digest != h.digest) {
				return freed
			}
		}
	}
	return false
}

// lasting returns what no order of the entries may change of their result. That is all of it, but for such a row.
func lasting(entries []*Entry, r Record) Record {
	if !rowMayBeGone(entries, &r) {
		return r
	}
	h := historyOf(&r)
	r, h.evicted = Tombstone(&r, 0), 0
	r.History = h.appendTo(nil, &r)
	return r
}

func TestOrderAndRepetitionMakeNoDifferenceToAJoin(t *testing.T) {
	kinds := map[Kind]int{}
	for seed := range uint64(10000) {
		r := rand.New(rand.NewPCG(seed, 0))
		entries := anyEntries(r)
		a, b := lasting(entries, joinAnyhow(r, entries)), lasting(entries, joinAnyhow(r, entries))
		if outcome(&a) != outcome(&b) || !bytes.Equal(a.History, b.History) {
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
		want := lasting(entries, joinAnyhow(r, entries))
		check := func(when string, s *Store) {
			got, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
			if got = lasting(entries, got); outcome(&got) != outcome(&want) {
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
