package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestABrokenCheckpointIsNoticedAfterASeal(t *testing.T) {
	s, _ := activeReplica()
	s.env.Seal(&wire.Seals{Sealed: 1 << 1})
	s.env.Journal.Take()
	s.checkpoint.BeginCheckpoint()
	next := New(s.env, 0)
	for frames := s.env.Journal.Take(); len(frames) > 0; {
		_, m, rest, err := new(wire.Reader).Next(frames)
		if err == nil {
			err = next.replaying.Replay(m)
		}
		if frames = rest; err != nil {
			t.Fatal(err)
		}
	}
	if !next.replaying.hollow {
		t.Error("it believes positions whose data it lacks")
	}
}

func TestAHistoryDoesNotEndInsideAGap(t *testing.T) {
	s, _ := activeReplica()
	s.watermark[1] = start - stamp.Second
	s.journal.openGap(1, &stamp.Vector{1: start})
	s.watermark[1] = start - ms
	if final, _ := (cut.Ending{0: s.retirement.holding(1).Extent}).Final(1); final != start-stamp.Second {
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
		s.retirement.dropBeyondSeals()
		s.store.Settle(2)
		if keys, unsettled, _ := s.store.Sizes(); keys != 1 || unsettled != 0 || s.own().last != again {
			t.Errorf("stable at %d: %d keys, %d unsettled, %d committed again", stable, keys, unsettled, s.own().last)
		}
	}
}

// inGap returns a replica whose backlog of region 1, now retired, broke off in a gap.
func inGap(from stamp.Time) *Replica {
	s, _ := activeReplica()
	var group topology.Group
	for j := range group {
		group[j].Holder.Node = topology.MakeID(0, j+1)
	}
	s.env.Map.Regions[0] = &topology.Region{Groups: []topology.Group{group}}
	s.env.Retired, s.watermark[1] = 1<<1, from
	s.journal.openGap(1, &stamp.Vector{1: start})
	s.watermark[1] = start - ms
	return s
}

// The first peer is whole at the final time, but answers before that is known.
func TestAPollFromBeforeTheSealGivesUpNothing(t *testing.T) {
	const final = start - stamp.Second
	s := inGap(final - stamp.Second)
	s.retirement.pollRetired()
	answer := s.origins[1].poll.mine
	answer.Ask = false
	whole := answer
	whole.Gap.From = final
	s.retirement.onHolding(topology.MakeID(0, 2), &whole)
	s.env.Seal(&wire.Seals{Sealed: 1 << 1, Final: stamp.Vector{1: final}})
	s.retirement.onHolding(topology.MakeID(0, 3), &answer)
	if s.gate.LastLoss() != 0 {
		t.Error("it recorded a loss")
	}
}

func TestAGapThatTheSealEndedLeadsToNoLaterFinalTime(t *testing.T) {
	const final = start - stamp.Second
	s := inGap(final)
	s.env.Seal(&wire.Seals{Sealed: 1 << 1, Final: stamp.Vector{1: final}})
	s.retirement.dropBeyondSeals()
	if again, _ := (cut.Ending{0: s.retirement.holding(1).Extent}).Final(1); again != final {
		t.Errorf("its answer gives the final time %d, not %d", again, final)
	}
}

func TestAViewThatAGapLiftedPastTheFinalTimeIsTakenAgain(t *testing.T) {
	const final = start - stamp.Second
	s, _ := activeReplica()
	s.env.Seal(&wire.Seals{Sealed: 1 << 1, Final: stamp.Vector{1: final}})
	for token, want := range map[stamp.Time]wire.Outcome{final: wire.Raise, final + 1: wire.Lost} {
		req := &wire.Request{Verb: wire.Snapshot, Cut: stamp.Vector{1: start}, Read: wire.ReadArgs{TokenCut: stamp.Vector{1: token}}}
		if reply := s.reads.look(req); reply == nil || reply.Outcome != want {
			t.Errorf("a token at %d got %+v, want outcome %d", token, reply, want)
		}
	}
}
