package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAStuckEntryLeavesNoTrace(t *testing.T) {
	s := New(slab.NewOnHeap())
	add := func(from, version, needs stamp.Time) *Entry {
		e := &Entry{From: from, Safe: from, Deps: stamp.Vector{1: needs}, Record: Record{Version: stamp.Version{Time: version}}}
		e.Own([]byte("hold"), []byte("v"))
		s.Add(e)
		return e
	}
	stuck, later := add(20, 40, 11), add(30, 30, 10)
	s.Horizon = stamp.Vector{25, 10}
	s.Settle(100)
	if got := s.TakeStuck(1, 10, 100); len(got) != 1 || got[0] != stuck {
		t.Fatalf("took %v", got)
	}
	if _, e := s.Find(later.Hash, later.Key, &Everything); e != later {
		t.Errorf("the key's highest entry is %+v", e)
	}
	if _, n, bytes := s.Sizes(); n != 1 || bytes != later.Bytes() {
		t.Errorf("%d entries of %d bytes are left", n, bytes)
	}
}
