package mvcc

import (
	"fmt"
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestKeysWithOneHashAreCrowdedOnlyUntilTheySettle(t *testing.T) {
	s := New(slab.NewOnHeap())
	var now stamp.Time
	write := func(key []byte) {
		now++
		e := &Entry{From: now, Safe: now, Record: Record{Version: stamp.Version{Time: now}}}
		e.Own(key, nil)
		s.Add(e)
	}
	hot := []byte("hot")
	for range 3 * crowdKeys {
		write(hot)
	}
	if s.Crowded(keyspacetest.KeyUnder("its twin", keyspace.Hash(hot))) {
		t.Error("one key's many versions crowd out its neighbour")
	}
	alike := func(i int) []byte { return keyspacetest.KeyUnder(fmt.Sprintf("%08d", i), 7) }
	taken := 0
	for ; !s.Crowded(alike(taken)); taken++ {
		if write(alike(taken)); taken > 2*crowdKeys {
			t.Fatalf("%d keys were taken", taken)
		}
	}
	for i := range 1000 {
		near := 8 + uint64(i)
		if byChance := s.newcomers.like(near) == s.newcomers.like(7); s.Crowded(keyspacetest.KeyWithHash(near)) && !byChance {
			t.Fatalf("a key with the hash %d is refused", near)
		}
	}
	s.Horizon = Everything.At
	s.Settle(math.MaxInt)
	if keys, _, _ := s.Sizes(); keys != taken+1 || s.newcomers.total != 0 || s.Crowded(alike(taken)) {
		t.Errorf("%d of %d keys settled, and %d are still counted", keys, taken+1, s.newcomers.total)
	}
}
