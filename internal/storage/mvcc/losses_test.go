package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestLossesKeepTheHighestStamps(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var l losses
	want := map[uint64]stamp.Vector{}
	for i := range 20 * maxListed {
		hash, region, at := rng.Uint64N(1000)<<54|rng.Uint64N(2), rng.IntN(stamp.MaxRegions), stamp.Time(rng.Int64N(1e9))
		stamps := want[hash]
		stamps[region] = max(stamps[region], at)
		want[hash] = stamps
		if l.add(hash, stamp.Region(region), at); i%(5*maxListed) == 0 && l.get(hash) != stamps {
			t.Fatalf("%x has %v, not %v", hash, l.get(hash), stamps)
		}
	}
	for hash, stamps := range want {
		if l.get(hash) != stamps || l.get(hash+2) != (stamp.Vector{}) {
			t.Fatalf("%x has %v, not %v, and a stranger has %v", hash, l.get(hash), stamps, l.get(hash+2))
		}
	}
}
