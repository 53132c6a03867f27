package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestABrokenCheckpointOfOtherRegionsWritesIsHollow(t *testing.T) {
	s, _ := activeReplica()
	takeBulk(s, 100)
	s.local().epoch = 0 // it has yet to join its group
	s.env.Journal.Take()
	s.BeginCheckpoint()
	if after := replayFrames(t, s.env.Journal.Take()); !after.hollow {
		t.Errorf("it claims %v, with %d keys", after.origins[1].held(), keysHeld(after))
	}
}

func TestASalvageRepeatsNothingThatWasLoggedAfterTheLoss(t *testing.T) {
	for from, want := range map[stamp.Time]uint64{start - 1: 1, start + 1: 0} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes = 1 << 10
		s.setMark(1, &wire.Mark{Epoch: uint64(start), Loss: wire.Loss{At: start, Epoch: firstEpoch}})
		e := &mvcc.Entry{From: from, Safe: from, Origin: 1, Coordinator: 1, Record: mvcc.Record{Version: stamp.Version{Time: start - 1}}}
		e.Own([]byte("fare"), nil)
		copyStep(s, wire.State{Marks: wire.Marks{1: {Epoch: uint64(start)}}, Strays: wire.Epochs{1: firstEpoch}, Entries: []*mvcc.Entry{e}})
		if again := s.own().last; again != want {
			t.Errorf("an entry from %d after the loss was committed %d times, want %d", from-start, again, want)
		}
	}
}

func TestAFormerHolderProvesNoFork(t *testing.T) {
	holder, third, successor := topology.MakeID(0, 2), topology.MakeID(0, 3), topology.MakeID(0, 4)
	for known, want := range map[topology.NodeID]bool{holder: true, successor: false} {
		s, _ := activeReplica()
		s.leaveOffice()
		s.left = wire.Mark{Epoch: s.local().epoch, Held: wire.Positions{3}}
		a, b := &answer{node: holder}, &answer{node: third}
		a.Replica, b.Replica = 1, 2
		a.Marks[s.home].Epoch = s.local().epoch
		a.Members[2].Node, b.Members[1].Node = third, known
		if forked := s.outlived(a, b); forked != want {
			t.Errorf("with node %d known as the holder, forked is %t", known, forked)
		}
	}
}
