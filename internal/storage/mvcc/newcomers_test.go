package mvcc

import (
	"fmt"
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestUnsettledKeysWithAlikeHashesAreCrowded(t *testing.T) {
	s := New(slab.NewOnHeap())
	var now stamp.Time
	write := func(key []byte) {
		now++
		e := &Entry{From: now, Safe: now, Record: Record{Version: stamp.Version{Time: now}}}
		e.Own(key, nil)
		s.Add(e)
	}
	hot := []byte("hot")
	for range 3 * table.CrowdKeys {
		write(hot)
	}
	if s.Crowded(keyspacetest.KeyWithHash(keyspace.Hash(hot) ^ 1)) {
		t.Error("one key's many versions crowd out its neighbour")
	}
	alike := func(i int) []byte { return keyspacetest.KeyWithHash(uint64(i) << 28) }
	taken := 0
	for ; !s.Crowded(alike(taken)); taken++ {
		if write(alike(taken)); taken > 2*table.CrowdKeys {
			t.Fatalf("%d keys were taken", taken)
		}
	}
	for i := range 1000 {
		if key := fmt.Append(nil, i); s.Crowded(key) || s.Crowded(alike(i)) {
			t.Fatalf("ordinary key %d, or one that was taken, is refused", i)
		}
	}
	s.Horizon = Everything.At
	s.Settle(math.MaxInt)
	if keys, _, _ := s.Sizes(); keys != taken+1 || s.newcomers.total != 0 || !s.Crowded(alike(taken)) {
		t.Errorf("%d of %d keys settled, and %d are still counted", keys, taken+1, s.newcomers.total)
	}
}
