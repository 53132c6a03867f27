package mvcc

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const longAgo = 1000 * stamp.Second

var fare = []byte("fare")

// Replicas need not agree on an entry's Safe, so nothing may depend on it.
func stamped(log stamp.Log, at stamp.Time, r Record) *Entry {
	e := &Entry{Origin: stamp.Region(log / 3), Coordinator: uint8(log%3 + 1), From: at, Safe: at + rand.N(9*stamp.Second), Record: r}
	e.Own(fare, r.Value)
	return e
}

// story is some writes of one key in five logs, their copies, and fills.
func story(r *rand.Rand) (entries []*Entry) {
	someTime := func() stamp.Time { return longAgo + stamp.Time(r.IntN(20))*stamp.Second }
	for range 1 + r.IntN(4) {
		write := Record{Version: stamp.Version{Time: someTime(), Rand: r.Uint64()}, Flags: uint8(r.IntN(2)) * Dead}
		SetRevision(&write, Revision(r.IntN(4)))
		for range 1 + r.IntN(3)/2 {
			entries = append(entries, stamped(stamp.Log(r.IntN(5)), someTime(), write))
		}
	}
	for range 1 + r.IntN(5) {
		miss := Miss{Version: entries[r.IntN(len(entries))].Version}
		miss.Floor = min(someTime(), someTime(), someTime())
		for log := range stamp.Log(5) {
			miss.Seen.Raise(log, max(someTime(), someTime(), someTime()))
		}
		entries = append(entries, stamped(stamp.Log(r.IntN(5)), someTime(), NewFill(miss, someTime(), []byte{byte(r.IntN(3))}, 0, Revision(r.IntN(5)))))
	}
	return entries
}

// verdict states the rule by looking at every entry.
func verdict(entries []*Entry) (version stamp.Version, live bool) {
	byVersion := func(a, b *Entry) int {
		if a.Version.Less(b.Version) {
			return -1
		}
		return 1
	}
	top := slices.MaxFunc(entries, byVersion)
	if top.Flags != Filled {
		return top.Version, top.Flags&Dead == 0
	}
	writes := slices.DeleteFunc(slices.Clone(entries), func(e *Entry) bool { return e.Flags == Filled })
	miss, highest := MissOf(&top.Record), slices.MaxFunc(writes, byVersion).Version
	outdated := slices.ContainsFunc(entries, func(e *Entry) bool {
		clashes := e.Flags == Filled && !slices.Equal(e.Value, top.Value) && e.From > miss.Seen.At(e.log())
		return e.From >= miss.Floor && (clashes || historyOf(&top.Record).revision.Below(historyOf(&e.Record).revision))
	})
	return top.Version, !outdated && !slices.ContainsFunc(writes, func(e *Entry) bool {
		followed := e.Version == highest && miss.Version == highest
		return e.From > miss.Seen.At(e.log()) && e.From >= miss.Floor && !followed
	})
}

// inAnyOrder returns a store that got the entries shuffled. Some settle on the way, or come
// by a copy from the other store.
func inAnyOrder(r *rand.Rand, arena *slab.Arena, entries []*Entry) (s, other *Store) {
	r.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	s, other = New(arena), New(arena)
	s.Horizon, other.Horizon = Everything.At, Everything.At
	for _, e := range entries {
		[]*Store{s, s, other}[r.IntN(3)].Add(e)
		if r.IntN(2) == 0 {
			s.Settle(math.MaxInt)
		}
	}
	other.Settle(math.MaxInt)
	if copied, ok := other.settled.Get(keyspace.Hash(fare), fare); ok && r.IntN(2) == 0 {
		s.Add(stamped(0, longAgo, copied))
	} else if ok {
		s.Put(fare, stamped(0, 0, copied).Record)
	}
	return s, other
}

func TestAFillIsShownExactlyIfItsMissSawEveryWriteAndOtherRowAndNoRevisionIsHigher(t *testing.T) {
	arena, spoilt := slab.NewOnHeap(), 0
	for seed := range uint64(20000) {
		r := rand.New(rand.NewPCG(seed, 0))
		entries := story(r)
		wantVersion, wantLive := verdict(entries)
		if !wantLive {
			spoilt++
		}
		s, other := inAnyOrder(r, arena, entries)
		for _, when := range []string{"before", "after"} {
			got, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
			if got.Version != wantVersion || Live(&got, 0) != wantLive {
				t.Fatalf("seed %d, %s settling: found %+v, want version %v and live %v", seed, when, got, wantVersion, wantLive)
			}
			s.Settle(math.MaxInt)
		}
		s.Clear()
		other.Clear()
	}
	if spoilt < 2000 || spoilt > 18000 {
		t.Errorf("%d of 20000 stories ended in a miss, so one outcome is barely tried", spoilt)
	}
}

func TestAKeyThatWasWrittenOnceHasAHistoryOfThreeBytes(t *testing.T) {
	record := stamped(5, longAgo+5*stamp.Millisecond, Record{Version: stamp.Version{Time: longAgo}}).Original()
	if len(record.History) > 3 {
		t.Errorf("it takes %d bytes", len(record.History))
	}
}

// Fills of one key pile up behind a partition, and each is read as it comes.
func BenchmarkFillsOfOneKey(b *testing.B) {
	s, deleted := New(slab.NewOnHeap()), stamp.Version{Time: longAgo}
	s.Add(stamped(0, longAgo, Record{Version: deleted, Flags: Dead}))
	for at := longAgo; b.Loop(); at += 50 {
		s.Add(stamped(0, at, NewFill(Miss{Version: deleted}, at, nil, 0, 1)))
		s.Find(keyspace.Hash(fare), fare, &View{At: stamp.Vector{at - stamp.Second}})
	}
}
