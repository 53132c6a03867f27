package mvcc

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func deleted(at stamp.Time, revision Revision) *Entry {
	r := Record{Version: stamp.Version{Time: at}, Flags: Dead}
	SetRevision(&r, revision)
	return stamped(0, at, r)
}

func settledStore(entries ...*Entry) *Store {
	s := New(slab.NewOnHeap())
	s.Horizon = Everything.At
	for _, e := range entries {
		s.Add(e)
		s.Settle(math.MaxInt)
	}
	return s
}

// The row was made again with a lower revision. One replica has purged the old
// tombstone, and so reported no revision, while another has yet to.
func TestReplicasAgreeOnAFillWhetherOrNotTheyHavePurgedARevision(t *testing.T) {
	later := longAgo + 70*stamp.Second
	miss := Miss{Version: stamp.Version{Time: longAgo + 1}, Floor: later - 56*stamp.Second}
	fill := func(at stamp.Time, revision Revision) *Entry {
		return stamped(1, at, NewFill(miss, at, []byte("row"), 0, revision))
	}
	for _, old := range [][]*Entry{nil, {deleted(longAgo, 9)}} {
		s := settledStore(append(old, fill(later, 2))...)
		if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); !Live(&got, 0) {
			t.Errorf("with %d old tombstones, the fill is dead", len(old))
		}
		s.Add(fill(later+stamp.Second, 1))
		if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); Live(&got, 0) {
			t.Errorf("with %d old tombstones, a later fill of a lower revision is shown", len(old))
		}
	}
}

func TestACompactedBacklogKeepsTheHighestRevision(t *testing.T) {
	log := []*Entry{deleted(longAgo, 3), deleted(longAgo+1, 9), deleted(longAgo+2, 0), deleted(longAgo+3, 0), deleted(longAgo+4, 0), deleted(longAgo+5, 5)}
	s := settledStore(log...)
	for i, want := range []bool{true, false, true, false, false, false} {
		if s.Replaced(log[i]) != want {
			t.Errorf("entry %d is left out: %t, want %t", i, !want, want)
		}
	}
}

func TestFallingRevisionsLeaveAHistoryBounded(t *testing.T) {
	s := settledStore()
	for i := range 1000 {
		s.Add(deleted(longAgo+stamp.Time(i)*stamp.Second, math.MaxInt64-Revision(i)))
		s.Settle(math.MaxInt)
	}
	record, _ := s.Find(keyspace.Hash(fare), fare, &Everything)
	miss := s.Missed(keyspace.Hash(fare), fare, &Everything, 0)
	if len(record.History) > table.MaxHistoryBytes/4 || miss.Revision != math.MaxInt64 {
		t.Errorf("the history takes %d bytes, and a miss reports revision %d", len(record.History), miss.Revision)
	}
}

// A database that loses a commit gives a lower revision for good.
func TestAMissCountsOnlyTheRevisionsThatAStandbyMayLack(t *testing.T) {
	s, hash := New(slab.NewOnHeap()), keyspace.Hash(fare)
	s.Horizon = Everything.At
	for i, revision := range []Revision{1000, 900} {
		at := longAgo + stamp.Time(i)*stamp.Second
		write := Record{Version: stamp.Version{Time: at}}
		SetRevision(&write, revision)
		s.Add(stamped(0, at, write))
	}
	s.Settle(math.MaxInt)
	for i, want := range []Revision{1000, 900, 0} {
		if miss := s.Missed(hash, fare, &Everything, longAgo+stamp.Time(i)*stamp.Second); miss.Revision != want {
			t.Errorf("from second %d on, the revision is %d, not %d", i, miss.Revision, want)
		}
	}
}
