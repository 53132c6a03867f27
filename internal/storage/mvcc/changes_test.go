package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// The writes are prompt or late, win or lose, and some are deletes whose tombstones are dropped.
func TestSettledPastCoversAllThatHasSettled(t *testing.T) {
	const tick, keys = 10_000, 200
	random := rand.New(rand.NewPCG(1, 2))
	s, model, spared := New(slab.NewOnHeap()), map[string]stamp.Vector{}, 0
	for now := stamp.Time(1000 * tick); now < 9000*tick; now += tick {
		e := &Entry{From: now, Safe: now, Origin: stamp.Region(random.IntN(2))}
		e.Version = stamp.Version{Time: now - stamp.Time(random.IntN(2)*random.IntN(300))*tick, Rand: 1}
		e.Deps[1-e.Origin] = e.Version.Time - 1
		e.Own(fmt.Append(nil, random.IntN(keys)), nil)
		e.Coordinator = uint8(random.IntN(3))
		if random.IntN(4) == 0 {
			e.Flags = Dead
		}
		if past := model[string(e.Key)]; s.LacksEntry(e) { // one that adds nothing to the record tells a reader nothing
			past.Merge(&e.Deps)
			past.Raise(e.Origin, e.Safe)
			model[string(e.Key)] = past
		}
		s.Add(e)
		s.Step(&stamp.Vector{now, now})
		s.Settle(math.MaxInt)

		probe := &Entry{}
		probe.Own(fmt.Append(nil, random.IntN(keys)), nil)
		record, _ := s.Find(probe.Hash, probe.Key, &Everything)
		if record.Flags == Dead && record.Version.Time != 0 {
			s.dropAll(table.Append(nil, probe.Key, &record))
			record, _ = s.Find(probe.Hash, probe.Key, &Everything)
		}
		got, want := s.SettledPast(probe.Hash, &record), model[string(probe.Key)]
		if !got.Covers(&want) {
			t.Fatalf("at %d, key %s has the past %v, want %v", now, probe.Key, got, want)
		}
		if got != s.Horizon {
			spared++
		}
	}
	if spared < 4000 {
		t.Errorf("only %d reads of 8000 were spared the horizon", spared)
	}
	copied := s.Horizon
	s.Leap(&copied)
	s.Step(&copied)
	if got := s.SettledPast(0, &Record{Flags: Dead}); got != copied {
		t.Errorf("after a copy, a miss has the past %v, want %v", got, copied)
	}
}
