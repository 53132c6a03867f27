package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// retimedFills is some fills of one row, and changes of their TTLs. It also gives the record that should show.
func retimedFills(r *rand.Rand) (entries []*Entry, want Record) {
	const ends = longAgo + 100*stamp.Second
	someTime := func() stamp.Time { return longAgo + stamp.Time(r.IntN(20))*stamp.Second }
	var shortened stamp.Time
	for range 1 + r.IntN(3) {
		miss := Miss{Version: stamp.Version{Time: someTime() - 60*stamp.Second}}
		if r.IntN(4) > 0 {
			miss.Opens = someTime()
		}
		record := NewFill(miss, someTime(), []byte("399"), ends, 0)
		if miss.Opens != 0 {
			SetEnd(&record)
		}
		last := stamped(stamp.Log(r.IntN(5)), someTime(), record)
		entries = append(entries, last)
		for range r.IntN(3) {
			at, expires := someTime(), []stamp.Time{0, ends - 1, ends + 1}[r.IntN(3)]
			last = stamped(stamp.Log(r.IntN(5)), at, Retimed(new(last.Original()), stamp.Version{Time: at, Rand: r.Uint64()}, expires))
			entries = append(entries, last)
			if miss.Opens != 0 && expires == ends-1 {
				shortened = max(shortened, at)
			}
		}
	}
	for _, e := range entries {
		if e.outranks(&want) {
			want = e.Record
		}
	}
	if opens := MissOf(&want).Opens; RetimedAt(&want) == 0 && opens != 0 && shortened >= opens {
		want.Flags |= Dead
	}
	return entries, want
}

func TestABulkFillLosesToAShorteningInItsWindowInAnyOrder(t *testing.T) {
	arena := slab.NewOnHeap()
	for seed := range uint64(10000) {
		r := rand.New(rand.NewPCG(seed, 0))
		entries, want := retimedFills(r)
		s, other := inAnyOrder(r, arena, entries)
		for _, when := range []string{"before", "after"} {
			got, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
			if got.Version != want.Version || got.Flags != want.Flags || got.Flags == Filled && got.Expires != want.Expires {
				t.Fatalf("seed %d, %s settling: found %+v, want %+v", seed, when, got, want)
			}
			s.Settle(math.MaxInt)
		}
		other.Clear()
		for _, e := range entries {
			if !s.Replaced(e) {
				other.Add(new(*e))
			}
		}
		if got, _ := other.Find(keyspace.Hash(fare), fare, &Everything); got.Flags != want.Flags {
			t.Fatalf("seed %d, without the entries that were replaced: found %+v, want %+v", seed, got, want)
		}
		s.Clear()
		other.Clear()
	}
}
