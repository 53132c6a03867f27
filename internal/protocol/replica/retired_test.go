package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestABrokenCheckpointIsNoticedAfterASeal(t *testing.T) {
	s, _ := activeReplica()
	s.env.Seal(&wire.Seals{Sealed: 1 << 1})
	s.env.Journal.Take()
	s.BeginCheckpoint()
	next := New(s.env, 0)
	for frames := s.env.Journal.Take(); len(frames) > 0; {
		_, m, rest, err := new(wire.Reader).Next(frames)
		if err == nil {
			err = next.Replay(m)
		}
		if frames = rest; err != nil {
			t.Fatal(err)
		}
	}
	if !next.hollow {
		t.Error("it believes positions whose data it lacks")
	}
}

func TestAHistoryDoesNotEndInsideAGap(t *testing.T) {
	s, _ := activeReplica()
	s.watermark[1] = start - stamp.Second
	s.openGap(1, &stamp.Vector{1: start})
	s.watermark[1] = start - ms
	if final, _ := (cut.Ending{0: s.holding(1).Extent}).Final(1); final != start-stamp.Second {
		t.Errorf("it ends at %d, and the gap begins at %d", final, start-stamp.Second)
	}
}

func TestAWriteStoredAfterTheFinalTimeIsCommittedAgainOnce(t *testing.T) {
	const gone, final = 1, start - stamp.Second
	for stable, again := range map[stamp.Time]uint64{final: 1, start: 0} {
		s, _ := activeReplica()
		s.env.Seal(&wire.Seals{Sealed: 1 << gone, Final: stamp.Vector{gone: final}})
		s.stable, s.store.Horizon[gone] = stable, final
		for key, from := range map[string]stamp.Time{"in time": final, "too late": final + 1} {
			e := &mvcc.Entry{Origin: gone, From: from, Safe: final + ms, Record: mvcc.Record{Version: stamp.Version{Time: from}}}
			e.Own([]byte(key), nil)
			s.store.Add(e)
		}
		s.dropBeyondSeals()
		s.store.Settle(2)
		if keys, unsettled, _ := s.store.Sizes(); keys != 1 || unsettled != 0 || s.own().last != again {
			t.Errorf("stable at %d: %d keys, %d unsettled, %d committed again", stable, keys, unsettled, s.own().last)
		}
	}
}
