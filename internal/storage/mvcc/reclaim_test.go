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

// shelf is a node's stores, with a clock at which all that is written has settled.
type shelf struct {
	arena     *slab.Arena
	space     *scratch.Space
	stores    []*Store
	reclaimer *Reclaimer
	now       stamp.Time
}

func newShelf(stores int, evicts bool) *shelf {
	s := &shelf{arena: slab.NewOnHeap(), space: scratch.InMemory(), now: longAgo}
	s.reclaimer = NewReclaimer(s.space, evicts)
	for range stores {
		s.stores = append(s.stores, New(s.arena))
	}
	return s
}

func (s *shelf) write(store int, key string, r Record) {
	s.now++
	e := &Entry{Coordinator: 1, From: s.now, Safe: s.now, Record: r}
	e.Own([]byte(key), r.Value)
	s.stores[store].Add(e)
	s.stores[store].Horizon[0] = s.now
	s.stores[store].Settle(math.MaxInt)
}

func (s *shelf) set(store int, key string, bytes int, ttl stamp.Time) {
	r := Record{Version: stamp.Version{Time: s.now}, Value: make([]byte, bytes)}
	if ttl != 0 {
		r.Expires = s.now + ttl
	}
	s.write(store, key, r)
}

func (s *shelf) find(store int, key string) Record {
	r, _ := s.stores[store].Find(keyspace.Hash([]byte(key)), []byte(key), &Everything)
	return r
}

func (s *shelf) has(store int, key string) bool { return s.find(store, key).Flags&Dead == 0 }

func (s *shelf) reclaim(t testing.TB, goal Goal) Outcome {
	for _, store := range s.stores {
		store.Limits.Expired = s.now
	}
	out := s.reclaimer.Reclaim(s.stores, goal)
	if out.Err != nil {
		t.Fatal(out.Err)
	}
	return out
}

func (s *shelf) reclaimAll(t testing.TB, goal Goal) {
	for more := true; more; {
		more = s.reclaim(t, goal).More
	}
}

func TestExactlyTheExpiredValuesAreFreed(t *testing.T) {
	s, r := newShelf(1, false), rand.New(rand.NewPCG(1, 0))
	deadlines := map[string]stamp.Time{}
	for range 40 {
		for range 2000 {
			key, ttl := fmt.Sprint(r.IntN(30000)), stamp.Time(r.IntN(4))*stamp.Time(r.IntN(3e6))
			s.set(0, key, 10, ttl)
			deadlines[key] = s.find(0, key).Expires
		}
		s.now += sweepEvery
		s.reclaimAll(t, Goal{TombstoneBytes: 100 << 10})
		for key, deadline := range deadlines {
			if want := deadline == 0 || deadline >= s.now; s.has(0, key) != want {
				t.Fatalf("key %s expires at %d, it is now %d, and its value is held: %v", key, deadline, s.now, !want)
			}
		}
	}
}

// One store keeps every tombstone in memory, and the other none. Writes come up to
// a minute late, and fills long after their misses.
func TestTombstonesOnDiskBeatWhatThoseInMemoryDo(t *testing.T) {
	plain, archived, r := newShelf(1, false), newShelf(1, false), rand.New(rand.NewPCG(2, 0))
	both := func(key string, record Record) {
		plain.write(0, key, record)
		archived.write(0, key, record)
	}
	someRevision := func(step int) Revision { return Revision(r.IntN(2) * (step/5000 + r.IntN(3))) }
	misses := map[string]Miss{}
	for step := range 60000 {
		key := fmt.Sprint("key ", r.IntN(3000))
		hash, late := keyspace.Hash([]byte(key)), stamp.Time(r.IntN(2)*r.IntN(60000))
		record := Record{Version: stamp.Version{Time: plain.now - late, Rand: r.Uint64()}, Flags: uint8(r.IntN(2)) * Dead}
		switch miss, missed := misses[key]; {
		case missed && r.IntN(2) == 0:
			both(key, NewFill(miss, plain.now, nil, 0, someRevision(step)))
			delete(misses, key)
		case !plain.has(0, key) && plain.find(0, key).Version.Time != 0 && r.IntN(2) == 0:
			miss = archived.stores[0].Missed(hash, []byte(key), &Everything, 0)
			if want := plain.stores[0].Missed(hash, []byte(key), &Everything, 0); miss != want {
				t.Fatalf("step %d: a miss saw %+v, want %+v", step, miss, want)
			}
			miss.Through = plain.now
			misses[key] = miss
		default:
			SetRevision(&record, someRevision(step))
			both(key, record)
		}
		if step%50 == 0 {
			archived.reclaim(t, Goal{})
		}
		if want := plain.find(0, key); archived.has(0, key) != plain.has(0, key) || want.Flags&Dead == 0 && archived.find(0, key).Version != want.Version {
			t.Fatalf("step %d: %s is %+v, want %+v", step, key, archived.find(0, key), want)
		}
	}

	// A copy, taken while runs are written and merged, has every key's version.
	copied := newShelf(1, false)
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		cursor = archived.stores[0].ScanAll(cursor, func(key []byte, r Record) { copied.stores[0].Put(key, r) })
		archived.now++
		archived.reclaim(t, Goal{})
	}
	for i := range 3000 {
		key := fmt.Sprint("key ", i)
		if got, want := copied.find(0, key), plain.find(0, key); got.Version != want.Version || got.Flags != want.Flags {
			t.Fatalf("a copy has %s as %+v, want %+v", key, got, want)
		}
	}

	if archived.space.Bytes() == 0 || archived.stores[0].dead > 0 {
		t.Errorf("%d tombstones are in memory, and %d bytes on disk", archived.stores[0].dead, archived.space.Bytes())
	}
	for _, s := range []*shelf{plain, archived} {
		s.stores[0].Limits.Purge = s.now + sweepEvery
		if s.reclaimAll(t, Goal{TombstoneBytes: math.MaxInt64}); s.space.Bytes() > 0 || s.stores[0].dead > 0 {
			t.Errorf("after a purge, %d tombstones are in memory, and %d bytes on disk", s.stores[0].dead, s.space.Bytes())
		}
	}
}

func TestAFloodInOneShardEvictsNoHotKeyOfAnother(t *testing.T) {
	const limit = 4 << 20
	s := newShelf(8, true)
	for i := range 800 {
		s.set(i%8, fmt.Sprint("hot ", i), 100, 0)
	}
	for i := range 200000 {
		s.set(0, fmt.Sprint("new ", i), 100, 0)
		if i%20 == 0 {
			s.reclaimer.Touch(keyspace.Hash(fmt.Append(nil, "hot ", i/20%800)))
		}
		if i%500 == 0 {
			s.reclaim(t, Goal{TombstoneBytes: limit / 32, Excess: s.arena.LiveBytes() - limit})
		}
	}
	for i := range 800 {
		if !s.has(i%8, fmt.Sprint("hot ", i)) {
			t.Fatalf("hot key %d was evicted", i)
		}
	}
	keys, _ := sizesOf(s.stores)
	if used := s.arena.LiveBytes(); used > limit*21/20 || keys < limit/200 {
		t.Errorf("%d keys take %d bytes, under a limit of %d", keys, used, limit)
	}
	if !s.has(0, "new 199000") || s.has(0, "new 1000") {
		t.Error("of the keys that nobody read, the oldest did not go first")
	}
}

func BenchmarkWriteThatEvicts(b *testing.B) {
	const limit = 64 << 20
	s := newShelf(256, true)
	for i := 0; b.Loop(); i++ {
		s.set(i%256, fmt.Sprint("new ", i), 100, 0)
		if i%500 == 0 {
			s.reclaim(b, Goal{TombstoneBytes: limit / 32, Excess: s.arena.LiveBytes() - limit})
		}
	}
}

func TestTombstonesThatMustStayAreNotLookedAtAgainAndAgain(t *testing.T) {
	s, goal := newShelf(1, false), Goal{TombstoneBytes: 1 << 10}
	store, later := s.stores[0], s.now+stamp.Second
	for i := range 1000 {
		key := fmt.Sprint("hold:", i)
		s.write(0, key, Record{Version: stamp.Version{Time: s.now}, Flags: Dead})
		e := &Entry{Origin: 1, From: later, Safe: later, Record: Record{Version: stamp.Version{Time: later}, Flags: Dead}}
		e.Own([]byte(key), nil)
		store.Add(e)
	}
	s.now++
	s.reclaimAll(t, goal)
	passed := store.pinned.at
	s.now++
	s.reclaimAll(t, goal)
	if store.dead != 1000 || store.pinned.at != passed {
		t.Fatalf("%d tombstones stayed; the last passes ended at %v and %v", store.dead, passed, store.pinned.at)
	}

	s.now, store.Horizon[1] = later+1, later
	store.Settle(math.MaxInt)
	s.reclaimAll(t, goal)
	if store.deadBytes > goal.TombstoneBytes {
		t.Errorf("%d bytes of tombstones stayed after their keys' entries had settled", store.deadBytes)
	}
}
