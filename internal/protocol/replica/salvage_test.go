package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// copyStep has s begin a copy, and gives it the first step.
func copyStep(s *Replica, step wire.State) {
	source := topology.MakeID(0, 2)
	s.source, s.env.CopyCredit = 0, 1
	s.beginCopy(source, wholeCopy)
	step.Step, step.Life = s.request.Step, 1
	s.onState(source, &step)
}

func TestWritesBeyondAReplicasPositionsAreSalvaged(t *testing.T) {
	const nextEpoch = uint64(start)
	fare := wire.KeyRecord{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}}
	part := func(epoch, cursor uint64) wire.State {
		return wire.State{Marks: wire.Marks{{Epoch: epoch}}, Records: []wire.KeyRecord{fare}, Cursor: cursor}
	}
	restarted := func(s *Replica) *Replica {
		next := New(s.env, 0)
		s.source = 0
		for frames := s.env.Journal.Take(); len(frames) > 0; {
			_, m, rest, err := new(wire.Reader).Next(frames)
			if err == nil {
				err = next.Replay(m)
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
		next.leaveOffice()
		next.Clear()
		state := s.newState()
		s.scanInto(state, 0, 1<<10, 0)
		copyStep(next, *state)
		return next
	}
	broken := func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 1)); return s }
	for name, c := range map[string]struct {
		before  func(*Replica) *Replica
		salvage bool
	}{
		"a broken copy":              {broken, true},
		"a copy of a broken copy":    {func(s *Replica) *Replica { return heir(broken(s)) }, true},
		"a copy of that, a restart":  {func(s *Replica) *Replica { return restarted(heir(broken(s))) }, true},
		"a copy of a whole copy":     {func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 0)); return heir(s) }, false},
		"a broken copy, a restart":   {func(s *Replica) *Replica { return restarted(broken(s)) }, true},
		"a broken checkpoint":        {func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 0)); s.distrust(); return restarted(s) }, true},
		"a whole copy, a restart":    {func(s *Replica) *Replica { copyStep(s, part(firstEpoch, 0)); return restarted(s) }, false},
		"a broken copy of the heirs": {func(s *Replica) *Replica { copyStep(s, part(nextEpoch, 1)); return s }, false},
	} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes = 1 << 10
		s.leaveOffice()
		s.Clear()
		s = c.before(s)
		copyStep(s, wire.State{Marks: wire.Marks{{Epoch: nextEpoch, Loss: wire.Loss{At: start, Epoch: firstEpoch}}}})
		if salvage := s.orphansFrom != 0; salvage != c.salvage || s.local().epoch != nextEpoch {
			t.Errorf("after %s: salvages %v, in epoch %d", name, salvage, s.local().epoch)
		}
	}
}

func TestARetiredRegionsStraysAreSoughtOnce(t *testing.T) {
	const gone = 1 << 1
	for sealed, want := range map[uint8]int{0: 1, gone: 0} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes, s.env.Retired, s.env.Sealed = 1<<10, gone, sealed
		fare := wire.KeyRecord{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}}
		copyStep(s, wire.State{Marks: wire.Marks{1: {Epoch: firstEpoch}}, Records: []wire.KeyRecord{fare}, Cursor: 1})
		s.source = 0
		before := s.own().last
		s.tickSalvage()
		s.tickSalvage()
		if again := int(s.own().last - before); again != want {
			t.Errorf("with the regions %b sealed, it committed %d writes again, want %d", sealed, again, want)
		}
	}
}
