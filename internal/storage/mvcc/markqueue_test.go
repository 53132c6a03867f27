package mvcc

import (
	"fmt"
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func shelfOfFailedWrites(keys int) *shelf {
	s := newShelf(1, false)
	for i := range keys {
		s.write(0, fmt.Sprint("fare:", i), Mark{Version: stamp.Version{Time: s.now}}.Record())
	}
	return s
}

func TestMarksThatAreNotDueCostNothing(t *testing.T) {
	s := shelfOfFailedWrites(5000)
	store := s.stores[0]
	if allocs := testing.AllocsPerRun(1, func() { store.MarksBefore(longAgo, 256) }); allocs > 10 {
		t.Errorf("finding that no mark is due took %v allocations", allocs)
	}
	s.reclaimAll(t, Goal{})
	if store.lapses.anyBefore(stamp.Never) || store.archivableBytes() != 0 {
		t.Error("reclaiming goes on looking at tombstones that their marks keep")
	}
}

func TestMarksThatStayKeepNoOthersFromBeingChecked(t *testing.T) {
	const keys, most = 1000, 100
	s, met := shelfOfFailedWrites(keys), map[string]bool{}
	store := s.stores[0]
	all := store.MarksBefore(stamp.Never, math.MaxInt) // as a copy does
	for range keys / most {
		s.now += stamp.Second
		for _, marked := range store.MarksBefore(s.now, most) {
			met[string(marked.Key)] = true
		}
	}
	if len(met) != keys {
		t.Fatalf("%d of %d keys were checked", len(met), keys)
	}
	for _, marked := range all {
		store.Unmark(marked.Key, marked.Mark, s.now)
	}
	store.Limits.Purge = s.now
	s.reclaimAll(t, Goal{})
	if _, marked := store.OpenWrites(); marked != 0 || store.settled.Len() != 0 || store.markedBytes != 0 {
		t.Errorf("%d keys are left, %d with marks", store.settled.Len(), marked)
	}
}
