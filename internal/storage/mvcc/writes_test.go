package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// A key is written at 2 and 4, deleted at 6, and filled. One more entry is then logged.
func TestACopyOfEitherOfTheLastTwoWritesLeavesAFillAlone(t *testing.T) {
	hash := keyspace.Hash(fare)
	write := func(at stamp.Time) Record { return Record{Version: stamp.Version{Time: longAgo + at}, Flags: Dead} }
	for late, stays := range map[stamp.Time]bool{2: false, 3: false, 4: true, 5: false, 6: true} {
		for seed := range uint64(500) {
			r, first := rand.New(rand.NewPCG(seed, 0)), New(slab.NewOnHeap())
			var entries []*Entry
			log := func(at stamp.Time, record Record) *Entry {
				entries = append(entries, stamped(stamp.Log(r.IntN(2)), longAgo+at, record))
				return new(*entries[len(entries)-1])
			}
			first.Horizon = Everything.At
			for at := stamp.Time(2); at <= 6; at += 2 {
				first.Add(log(at, write(at)))
				first.Settle(r.IntN(2))
			}
			log(7, NewFill(first.Missed(hash, fare, &Everything, 0), longAgo+7, []byte("399"), 0, 0))
			log(8, write(late))
			whole, thinned := inAnyOrder(r, slab.NewOnHeap(), entries)
			check := func(when string, s *Store) {
				if got, _ := s.Find(hash, fare, &Everything); Live(&got, 0) != stays {
					t.Fatalf("seed %d, %s: after a late write of %d, the key is %+v", seed, when, late, got)
				}
			}
			check("before settling", whole)
			whole.Settle(math.MaxInt)
			check("after settling", whole)
			thinned.Clear()
			for _, e := range entries {
				if !whole.Replaced(e) {
					thinned.Put(fare, e.Original())
				}
			}
			check("from a thinned backlog", thinned)
		}
	}
}

// A settled record knows only its two highest writes by name. Had the miss named a lower one,
// a late copy of that would cancel the fill only where it has settled.
func TestAMissNamesTheSecondHighestWriteHoweverManyCopiesFollowIt(t *testing.T) {
	version := func(n stamp.Time) stamp.Version { return stamp.Version{Time: longAgo + n} }
	s := New(slab.NewOnHeap())
	for i, n := range []stamp.Time{1, 2, 3, 1, 3} {
		s.Add(stamped(0, longAgo+stamp.Time(i), Record{Version: version(n), Flags: Dead}))
	}
	if miss := s.Missed(keyspace.Hash(fare), fare, &Everything, 0); miss.Version != version(3) || miss.Replaced != version(2) {
		t.Errorf("the miss names %v and %v", miss.Version, miss.Replaced)
	}
}
