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
			s.env.Map.Regions[r], s.origins[r].far.Watermark[s.home] = &topology.Region{}, start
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
	takenBy := func(regions, knownTo int) int {
		s, _ := activeReplica()
		for r := range regions {
			s.env.Map.Regions[r] = &topology.Region{}
		}
		for r := range knownTo {
			s.origins[r].far.Watermark[s.home] = start
		}
		most, spare := s.versions.markLimits()
		return most + spare + topology.Replicas
	}
	for old := 1; old < stamp.MaxRegions; old++ {
		marks := old * takenBy(old, old)
		for all := old + 1; all <= stamp.MaxRegions; all++ {
			if marks += takenBy(all, all-1); marks > mvcc.MaxMarks {
				t.Errorf("%d regions and %d new ones take %d marks", old, all-old, marks)
			}
		}
	}
}
