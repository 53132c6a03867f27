package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// The miss's replica held the write, but its view did not show it yet.
func TestAFillHidesNoWriteJustAboveItsMiss(t *testing.T) {
	miss := Miss{Version: stamp.Version{Time: longAgo, Rand: 1}}
	miss.Seen.Raise(0, longAgo+1)
	for seed := range uint64(50) {
		s, _ := inAnyOrder(rand.New(rand.NewPCG(seed, 0)), slab.NewOnHeap(), []*Entry{
			stamped(0, longAgo, Record{Version: miss.Version, Flags: Dead}),
			stamped(0, longAgo+1, Record{Version: miss.Version.Plus(2), Value: []byte("455")}),
			stamped(1, longAgo+2, NewFill(miss, longAgo, []byte("399"), 0, 0)),
		})
		if shown, _ := s.Find(keyspace.Hash(fare), fare, &Everything); string(shown.Value) == "399" {
			t.Fatalf("in order %d, the old row is shown", seed)
		}
	}
}

// Every plain write asks for it, so a burst of atomic ones must not cost the square of its size.
func TestTheHighestMarkIsFoundWithoutListingThemAll(t *testing.T) {
	s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
	for i, n := range rand.Perm(500) {
		s.Add(stamped(stamp.Log(i%3), longAgo+stamp.Time(i), Mark{Version: stamp.Version{Time: longAgo + stamp.Time(n)}}.Record()))
	}
	var got stamp.Version
	if allocs := testing.AllocsPerRun(10, func() { got = s.HighestMark(hash, fare, stamp.Version{}) }); allocs > 0 || got.Time != longAgo+499 {
		t.Errorf("got %v, with %v allocations", got, allocs)
	}
}
