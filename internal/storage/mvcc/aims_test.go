package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAChangeOfTTLReachesTwinsAndNoSuccessor(t *testing.T) {
	const own, changed = longAgo + 5*stamp.Second, longAgo + 9*stamp.Second
	fill := func(saw stamp.Version, at stamp.Time) Record {
		return NewFill(Miss{Version: saw, Through: at, Floor: longAgo}, at, []byte("399"), own, 0)
	}
	first := fill(stamp.Version{Time: longAgo - 2}, longAgo)
	twin := fill(stamp.Version{Time: longAgo - 1}, longAgo+1)
	for name, c := range map[string]struct {
		other  Record
		isTwin bool
		want   stamp.Time
	}{
		"a twin":                {twin, true, changed},
		"a twin that was freed": {Tombstone(&twin, own), false, changed},
		"a successor":           {fill(first.Version, own), false, own},
	} {
		if got := IsTwin(&c.other, first.Version); got != c.isTwin {
			t.Errorf("%s is a live twin: %v", name, got)
		}
		for seed := range uint64(200) {
			filled := stamped(0, longAgo+2, first)
			change := stamped(0, longAgo+4, Retimed(new(filled.Original()), stamp.Version{Time: longAgo + 3}, changed))
			s, _ := inAnyOrder(rand.New(rand.NewPCG(seed, 0)), slab.NewOnHeap(), []*Entry{filled, change, stamped(3, longAgo+5, c.other)})
			for range 2 {
				if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); string(got.Value) != "399" || got.Expires != c.want {
					t.Fatalf("seed %d: with %s, the key has %q until %d", seed, name, got.Value, got.Expires)
				}
				s.Settle(math.MaxInt)
			}
		}
	}
}
