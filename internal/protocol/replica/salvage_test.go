package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// copyStep has s begin a copy, and gives it the first step.
func copyStep(s *Replica, step wire.State) {
	source := topology.MakeID(0, 2)
	s.copying.source = 0
	s.copying.beginCopy(source, wholeCopy)
	step.Step, step.Life = s.copying.request.Step, 1
	s.copying.onState(source, &step)
}

func TestWritesBeyondAReplicasPositionsAreSalvaged(t *testing.T) {
	const nextEpoch = uint64(start)
	fare := wire.KeyRecord{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}}
	part := func(epoch, cursor uint64) wire.State {
		return wire.State{Marks: wire.Marks{{Epoch: epoch}}, Records: []wire.KeyRecord{fare}, Cursor: cursor}
	}
	restarted := func(s *Replica) *Replica {
		next := New(s.env, 0)
		s.copying.source = 0
		for frames := s.env.Journal.Take(); len(frames) > 0; {
			_, m, rest, err := new(wire.Reader).Next(frames)
			if err == nil {
				err = next.replaying.Replay(m)
			}
			if frames = rest; err != nil {
				t.Fatal(err)
			}
		}
		return next
	}
	// heir copies all that s holds.
	heir := func(s *Replica) *Replica {
		next, _ := activeReplica()
		next.deactivate()
		next.Clear()
		state := s.copySource.newState()
		s.scanInto(state, 0, 1<<10, 0)
		copyStep(next, *state)
		return next
	}
	broken := func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 1)); return s }
	for name, c := range map[string]struct {
		before  func(*Replica) *Replica
		salvage bool
	}{
		"a broken copy":             {broken, true},
		"a copy of a broken copy":   {func(s *Replica) *Replica { return heir(broken(s)) }, true},
		"a copy of that, a restart": {func(s *Replica) *Replica { return restarted(heir(broken(s))) }, true},
		"a copy of a whole copy":    {func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 0)); return heir(s) }, false},
		"a broken copy, a restart":  {func(s *Replica) *Replica { return restarted(broken(s)) }, true},
		"a broken checkpoint": {func(s *Replica) *Replica {
			copyStep(s, part(firstEpoch, 0))
			s.replaying.distrust()
			return restarted(s)
		}, true},
		"a whole copy, a restart":    {func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 0)); return restarted(s) }, false},
		"a broken copy of the heirs": {func(s *Replica) *Replica { copyStep(s, part(nextEpoch, 1)); return s }, false},
	} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes = 1 << 10
		s.deactivate()
		s.Clear()
		s = c.before(s)
		copyStep(s, wire.State{Marks: wire.Marks{{Epoch: nextEpoch, Loss: wire.Loss{At: start, Epoch: firstEpoch}}}})
		if salvage := s.salvaging.lostSince(s.salvaging.allStrays()) != 0; salvage != c.salvage || s.local().epoch != nextEpoch {
			t.Errorf("after %s: salvages %v, in epoch %d", name, salvage, s.local().epoch)
		}
	}
}

func TestAnActiveReplicaCommitsAgainWhatACopyBringsOfAnEpochThatIsOver(t *testing.T) {
	const nextEpoch = uint64(start)
	for name, c := range map[string]struct {
		source wire.State
		again  uint64
	}{
		"the source has yet to hear of the epoch": {wire.State{Marks: wire.Marks{1: {Epoch: firstEpoch}}}, 1},
		"the source is searching":                 {wire.State{Marks: wire.Marks{1: {Epoch: nextEpoch}}, Strays: wire.Epochs{1: firstEpoch}}, 1},
		"the source owes nothing":                 {wire.State{Marks: wire.Marks{1: {Epoch: nextEpoch}}}, 0},
	} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes = 1 << 10
		s.copying.setMark(1, &wire.Mark{Epoch: nextEpoch, Loss: wire.Loss{At: start, Epoch: firstEpoch}})
		c.source.Records = []wire.KeyRecord{{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}}}
		// The second copy brings nothing new, and so must cause no more writes.
		for range 2 {
			copyStep(s, c.source)
			s.salvaging.tick()
		}
		owes := func() bool { return s.salvaging.lostSince(s.salvaging.allStrays()) != 0 }
		if again := s.own().last; again != c.again || owes() != (again > 0) {
			t.Errorf("%s: committed %d writes again, want %d; owes a search until they are acknowledged: %t", name, again, c.again, owes())
		}
		s.group.commit(s.own().last, 0)
		s.salvaging.tick()
		if owes() {
			t.Errorf("%s: it still owes a search", name)
		}
	}
}

// The horizon stands still, so each search finds the repeats of all before it.
func TestSalvageDoesNotMultiplyItsOwnRepeats(t *testing.T) {
	s, _ := activeReplica()
	lost, retried := remoteEntry(start, 0, 1), remoteEntry(start, 0, 1)
	lost.Coordinator, retried.Coordinator = 1, 2 // fills are judged by each of the two stamps
	held := []*mvcc.Entry{lost, retried}
	for loss := range 5 {
		s.env.Now += ms
		s.gate.NoteLoss(0, wire.Loss{At: s.env.Now})
		s.gate.NoteLoss(1, wire.Loss{At: s.env.Now})
		s.salvaging.beginSearch()
		before := s.own().last
		s.salvaging.commitLost(&wire.State{Entries: held}, 1)
		repeats := s.own().after(before)
		if len(repeats) != 2 {
			t.Fatalf("after loss %d, two writes were committed again as %d", loss+1, len(repeats))
		}
		held = append(held, repeats[0].Entry(), repeats[1].Entry())
	}
}
