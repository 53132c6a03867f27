package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Each region takes all the marks that it will, while it hears of no other's. Then they meet.
func TestNoMarkIsDroppedWhenRegionsMeet(t *testing.T) {
	key := []byte("fare")
	for _, regions := range []int{3, stamp.MaxRegions} {
		s, _ := activeReplica()
		for r := range regions {
			s.env.Map.Regions[r] = &topology.Region{}
		}
		marks := 0
		mark := func(origin stamp.Region) {
			marks++
			at := start + stamp.Time(marks)
			e := &mvcc.Entry{Origin: origin, From: at, Safe: at, Coordinator: 1, Record: mvcc.Mark{Version: stamp.Version{Time: at}}.Record()}
			e.Own(key, nil)
			s.store.Add(e)
		}
		for s.env.Now += stamp.Second; s.writes.screenMark(key) == wire.OK; {
			mark(0)
		}
		for i := range marks * (regions - 1) {
			mark(stamp.Region(1 + i%(regions-1)))
		}
		if kept := len(s.store.Marks(keyspace.Hash(key), key, &mvcc.Everything, stamp.Version{})); kept != marks {
			t.Errorf("%d regions took %d marks, and %d are kept", regions, marks, kept)
		}
	}
}

// Each region takes its share by the map that it has. Those that were added have the later maps.
func TestNoMarkIsDroppedWhenRegionsAreAddedBehindACut(t *testing.T) {
	takenBy := func(regions int) int {
		s, _ := activeReplica()
		for r := range regions {
			s.env.Map.Regions[r] = &topology.Region{}
		}
		most, spare := s.versions.markLimits()
		return most + spare + topology.Replicas
	}
	for regions := 1; regions < stamp.MaxRegions; regions++ {
		if marks := regions*takenBy(regions) + takenBy(regions+1); marks > mvcc.MaxMarks {
			t.Errorf("%d regions and a new one take %d marks", regions, marks)
		}
	}
	t.Run("expected to fail with two new ones", func(t *testing.T) {
		if marks := 2*takenBy(2) + takenBy(3) + takenBy(4); marks <= mvcc.MaxMarks {
			t.Error("this passes now, so make it an ordinary test")
		}
	})
}
