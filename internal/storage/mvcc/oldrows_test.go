package mvcc

import (
	"math"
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

func TestAProbeTellsOfATTLThatEndedBeforeTheNextWasGiven(t *testing.T) {
	for _, later := range []stamp.Time{1, 3 * maxTouches} {
		for ttl, ended := range map[stamp.Time]bool{stamp.Second / 2: true, 2 * stamp.Second: false} {
			s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
			s.Horizon = Everything.At
			for i := range later + 1 {
				at, deadline := longAgo+i*stamp.Second, stamp.Time(0)
				if i == 0 {
					deadline = at + ttl
				}
				s.Add(stamped(0, at, Touch(stamp.Version{Time: at}, deadline)))
				s.Settle(math.MaxInt)
			}
			if w := s.Probed(hash, fare, &Everything, 0, 2*longAgo, false).Window; w.Ended >= longAgo != ended {
				t.Errorf("a TTL of %d and then %d of none gave %+v", ttl, later, w)
			}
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
