package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestOnlyAMarkThatCanBeShownDropsAFill(t *testing.T) {
	const lostAt, grace = start - 2*stamp.Second, stamp.Second
	for name, story := range map[string]struct {
		marks   []stamp.Time
		dropped bool
	}{
		"hidden by the loss":  {marks: []stamp.Time{lostAt - 1}},
		"old, but after it":   {marks: []stamp.Time{lostAt + 1}, dropped: true},
		"behind a hidden one": {marks: []stamp.Time{lostAt - 1, lostAt + 1}, dropped: true},
		"recent":              {marks: []stamp.Time{start - 1}},
	} {
		s, _ := activeReplica()
		s.env.Tuning.Grace, s.closed = grace, start
		s.gate.NoteLoss(s.home, wire.Loss{At: lostAt, Hides: lostAt})
		key := []byte("fare")
		for _, at := range story.marks {
			e := &mvcc.Entry{From: at, Safe: at, Coordinator: 1, Record: mvcc.Mark{Version: stamp.Version{Time: at}}.Record()}
			e.Own(key, nil)
			s.intake.admit(e)
		}
		fill := mvcc.NewFill(mvcc.Miss{Version: stamp.Version{Time: start}, Floor: start}, start, nil, 0, 0)
		if dropped := s.versions.fillHasLost(key, &fill); dropped != story.dropped {
			t.Errorf("with a mark that is %s, dropped is %t", name, dropped)
		}
	}
}

// The key was copied from another region, with its value in place of its mark. Until
// a view has left the copy's gap it shows neither, and so must still show the record.
func TestARetirementWaitsForTheValueThatACopyBrought(t *testing.T) {
	const written, copied = start - 3*stamp.Second, start - stamp.Second
	s, _ := activeReplica()
	s.env.Map.Regions[1] = &topology.Region{}
	s.current, s.closed, s.watermark = true, start, stamp.Vector{start, written - 1}
	key, value := []byte("fare"), mvcc.Record{Version: stamp.Version{Time: written}, Value: []byte("455")}
	source := topology.MakeID(1, 1)
	s.copying.beginCopy(source, 1)
	s.copying.onState(source, &wire.State{
		Step: s.copying.request.Step, Life: 1, Horizon: stamp.Vector{1: copied}, Marks: wire.Marks{1: {Epoch: firstEpoch, Watermark: start}},
		Records: []wire.KeyRecord{{Key: key, Record: value}},
	})

	applied := s.writes.screenApply(&wire.Request{Keys: [][]byte{key}, Cut: stamp.Vector{1: written}, Write: wire.WriteArgs{Step: wire.ApplyStep, Record: value}})
	if applied == nil || applied.Outcome != wire.OK {
		t.Fatalf("the answer is %+v", applied)
	}
	if shown, _ := s.store.FindInMemory(keyspace.Hash(key), key, &mvcc.View{At: applied.Past}); shown.Version != value.Version {
		t.Errorf("the record may be retired at %v, where the key has no value", applied.Past)
	}
}
