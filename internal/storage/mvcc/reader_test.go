package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// versions is what a Store and a Reader have in common.
type versions interface {
	Find(hash uint64, key []byte, view *View) (Record, *Entry)
	Rival(hash uint64, key []byte, fill *Record, view *View) *Entry
	Changer(hash uint64, key []byte, value *Record, view *View) *Entry
	Marks(hash uint64, key []byte, view *View, above stamp.Version) []Mark
	OutlineOf(hash uint64, key []byte, shown Record, e *Entry, view *View) *Record
	KeepHidden(hash uint64, key []byte, record *Record, view *View, until *stamp.Vector)
	SettledPast(hash uint64, r *Record) stamp.Vector
	ArchivedUpTo() stamp.Time
	Settled() *stamp.Vector
}

func allAbout(v versions, key []byte, view *View) (about string, until stamp.Vector) {
	hash, until := keyspace.Hash(key), Everything.At
	r, e := v.Find(hash, key, view)
	v.KeepHidden(hash, key, &r, view, &until)
	return fmt.Sprint(outcome(&r), e != nil, v.Rival(hash, key, &r, view) != nil, v.Changer(hash, key, &r, view) != nil, v.Marks(hash, key, view, r.Version),
		v.OutlineOf(hash, key, r, e, view) != nil, v.SettledPast(hash, &r), v.ArchivedUpTo(), *v.Settled()), until
}

func sharedOnHeap() (*Store, *Reader) {
	arena := slab.NewOnHeap()
	s := New(arena)
	s.Share(7, maxRingBytes)
	return s, NewReader(arena.Mapping())
}

func TestAReaderAgreesWithItsStore(t *testing.T) {
	s, rd := sharedOnHeap()
	archived := false
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		var entries []*Entry
		for key := range 1 + r.IntN(1<<r.IntN(12)) {
			for _, e := range anyEntries(r) {
				e.Own(fmt.Append(nil, key), e.Value)
				entries = append(entries, e)
			}
		}
		reclaimer := NewReclaimer(scratch.InMemory(), true)
		for n, i := range r.Perm(len(entries)) {
			s.Add(entries[i])
			horizon := longAgo + 30*stamp.Second*stamp.Time(n)/stamp.Time(len(entries))
			s.Step(&stamp.Vector{horizon, horizon})
			s.Settle(r.IntN(3))
			if s.Limits.Expired = horizon; r.IntN(50) == 0 {
				reclaimer.Reclaim([]*Store{s}, Goal{Excess: r.Int64N(1000)})
				s.settled.Arena().Compact(1 << 20)
				archived = archived || s.ArchivedUpTo() != 0
			}
			key := entries[r.IntN(len(entries))].Key
			view := View{At: stamp.Vector{horizon + stamp.Time(r.IntN(9))*stamp.Second, horizon + stamp.Time(r.IntN(9))*stamp.Second}}
			rd.Begin(7, s.Publish())
			want, _ := allAbout(s, key, &view)
			got, until := allAbout(rd, key, &view)
			if got != want || !rd.Sure() {
				t.Fatalf("seed %d, step %d: the reader (sure: %v) has\n%s, and the store\n%s", seed, n, rd.Sure(), got, want)
			}
			now, _ := s.Find(keyspace.Hash(key), key, &view)
			if later, _ := s.Find(keyspace.Hash(key), key, &View{At: until}); later.Version != now.Version {
				t.Fatalf("seed %d, step %d: %v does not last until %v", seed, n, now.Version, until)
			}
		}
		s.Clear()
	}
	arena := s.settled.Arena()
	for !arena.Packed() {
		arena.Compact(1 << 20)
	}
	if !archived || arena.Bytes() != 0 {
		t.Errorf("tombstones were archived: %v; %d bytes are left", archived, arena.Bytes())
	}
}

func setAt(at stamp.Time, bytes int) *Entry {
	e := stamped(0, at, Record{Version: stamp.Version{Time: at}, Value: make([]byte, bytes)})
	e.Safe = at
	return e
}

func TestAReaderIsUnsureOfWhatItCannotSee(t *testing.T) {
	const at = longAgo + stamp.Second
	for name, c := range map[string]struct {
		change func(*Store)
		sure   bool
	}{
		"a later write":              {func(s *Store) { s.Add(setAt(at, 3)) }, true},
		"a cleared store":            {(*Store).Clear, false},
		"voided values":              {func(s *Store) { s.Void(at, 0, 1) }, false},
		"a horizon beyond the view":  {func(s *Store) { s.Horizon[0] = at + 1; s.Settle(1) }, false},
		"a large value":              {func(s *Store) { s.Add(setAt(at, maxListedValueBytes+1)) }, false},
		"a large one that is hidden": {func(s *Store) { s.Add(setAt(at+1, maxListedValueBytes+1)) }, true},
		"another layout":             {func(s *Store) { s.shared.layout++ }, false},
	} {
		s, rd := sharedOnHeap()
		s.Add(setAt(longAgo, 3))
		generation := s.Publish()
		c.change(s)
		rd.Begin(7, generation)
		if rd.Find(keyspace.Hash(fare), fare, &View{At: stamp.Vector{at}}); rd.Sure() != c.sure {
			t.Errorf("after %s, the reader is sure: %v", name, rd.Sure())
		}
		if rd.Begin(8, generation); rd.Sure() {
			t.Error("it is sure of a shard that has no store")
		}
	}
}

func TestAReaderIsUnsureOnlyWhileTheRingOverflowsIntoItsView(t *testing.T) {
	const entries = 2 * maxRingBytes / maxListedValueBytes
	s, rd := sharedOnHeap()
	for i := range stamp.Time(entries) {
		s.Add(setAt(longAgo+i, maxListedValueBytes))
	}
	expect := func(at stamp.Time, sure bool) {
		t.Helper()
		rd.Begin(7, s.Publish())
		if got, _ := rd.Find(keyspace.Hash(fare), fare, &View{At: stamp.Vector{at}}); rd.Sure() != sure || sure && got.Version.Time != at {
			t.Errorf("at %d it found %v, and is sure: %v", at, got.Version, rd.Sure())
		}
	}
	expect(longAgo+9, true)
	expect(longAgo+entries-1, false)
	s.Horizon[0] = longAgo + entries - 3
	s.Settle(math.MaxInt)
	expect(longAgo+entries-1, true)
}

func TestAReaderDropsAnEntryWhoseTombstoneLeftWhileItRead(t *testing.T) {
	s, rd := sharedOnHeap()
	s.Put(fare, Record{Version: stamp.Version{Time: longAgo + 1}, Flags: Dead})
	s.Add(setAt(longAgo, 3))
	rd.Begin(7, s.Publish())
	if !rd.copyEntries(keyspace.Hash(fare), fare, &Everything, false) || !rd.stillListed() {
		t.Fatal("the entry was not read")
	}
	s.Horizon, s.Limits.Expired = Everything.At, 2*longAgo
	s.Settle(1)
	NewReclaimer(scratch.InMemory(), false).Reclaim([]*Store{s}, Goal{})
	if s.settled.Len() != 0 || rd.stillListed() {
		t.Errorf("the table has %d records, and the reader would show the entry: %v", s.settled.Len(), rd.stillListed())
	}
}
