package mvcc

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// A write of region 1 loses to a value of region 0, and leaves no trace. The bound
// on that value's stamp must stand for it, and so cannot be kept to one region.
func TestADeletedValueStandsForTheWritesThatItBeat(t *testing.T) {
	const at, ms = 1000 * stamp.Second, stamp.Millisecond
	for seen, spoilt := range map[stamp.Time]bool{at - 2*ms: true, at + PromptWithin: false} {
		s := New(slab.NewOnHeap())
		entry := func(origin stamp.Region, at stamp.Time, flags uint8) *Entry {
			e := &Entry{Origin: origin, From: at, Safe: at, Record: Record{Version: stamp.Version{Time: at}, Flags: flags}}
			e.Own([]byte("fare"), nil)
			return e
		}
		del := entry(0, at+ms, Dead)
		s.Horizon = stamp.Vector{at + 100*ms, at + 100*ms}
		for _, e := range []*Entry{entry(0, at, 0), entry(1, at-ms, 0), del} {
			s.Add(e)
			s.Settle(math.MaxInt)
		}
		fill := entry(0, at+200*ms, Filled)
		fill.Version, fill.Seen = FillVersion(del.Version, nil, 0), &stamp.Vector{at + 50*ms, seen}
		if got := s.Spoiled(fill.Hash, fill.Key, &fill.Record, fill); got != spoilt {
			t.Errorf("a miss that had heard from region 1 up to %v after the value: spoilt is %v", (seen - at).Duration(), got)
		}
	}
}
