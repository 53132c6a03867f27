package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func TestABrokenCheckpointOfOtherRegionsWritesIsHollow(t *testing.T) {
	s, _ := activeReplica()
	takeBulk(s, 100)
	s.local().epoch = 0 // it has yet to join its group
	s.env.Journal.Take()
	s.checkpoint.BeginCheckpoint()
	if after := replayFrames(t, s.env.Journal.Take()); !after.replaying.hollow {
		t.Errorf("it claims %v, with %d keys", after.origins[1].held(), keysHeld(after))
	}
}

func TestASalvageRepeatsNothingThatWasLoggedAfterTheLoss(t *testing.T) {
	for from, want := range map[stamp.Time]uint64{start - 1: 1, start + 1: 0} {
		s, _ := activeReplica()
		s.env.Tuning.CopyBytes = 1 << 10
		s.copying.setMark(1, &wire.Mark{Epoch: uint64(start), Loss: wire.Loss{At: start, Epoch: firstEpoch}})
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
		s.deactivate()
		s.joining.left = wire.Mark{Epoch: s.local().epoch, Held: wire.Positions{3}}
		a, b := &answer{node: holder}, &answer{node: third}
		a.Replica, b.Replica = 1, 2
		a.Marks[s.home].Epoch = s.local().epoch
		a.Members[2].Node, b.Members[1].Node = third, known
		if forked := s.joining.outlived(a, b); forked != want {
			t.Errorf("with node %d known as the holder, forked is %t", known, forked)
		}
	}
}

func TestAnEmptyCopyFromAnotherRegionBringsNoHorizon(t *testing.T) {
	fare := wire.KeyRecord{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}}
	for name, story := range map[string]struct {
		step wire.State
		want stamp.Time
	}{
		"empty":        {},
		"a record":     {wire.State{Records: []wire.KeyRecord{fare}}, start},
		"after purges": {wire.State{Purged: 1}, start},
	} {
		s, _ := activeReplica()
		far := topology.MakeID(1, 1)
		s.copying.beginCopy(far, wholeCopy)
		step := story.step
		step.Step, step.Life, step.Horizon[1] = s.copying.request.Step, 1, start
		if s.copying.onState(far, &step); s.Horizon(1) != story.want {
			t.Errorf("%s: the horizon is %d, want %d", name, s.Horizon(1), story.want)
		}
	}
}

func TestTheNextRegionsCopyBeginsAsOneEnds(t *testing.T) {
	s, _ := activeReplica()
	first, second := topology.MakeID(1, 1), topology.MakeID(2, 1)
	for _, node := range []topology.NodeID{first, second} {
		s.inbound.onAppend(node, &wire.Append{Origin: node.Region(), Epoch: firstEpoch, Gone: true, Runs: [3]wire.Run{{Prev: 5, Last: 5}}})
	}
	s.copying.onState(first, &wire.State{Step: s.copying.request.Step, Life: 1})
	if s.copying.source != second {
		t.Errorf("it copies from node %d, want %d", s.copying.source, second)
	}
}

// nearlyFull returns a replica that spills, and has room for one more large value.
func nearlyFull() *Replica {
	s, _ := activeReplica()
	s.env.Map.Regions[1] = &topology.Region{}
	s.env.Scratch = scratch.InMemory()
	s = New(s.env, 0)
	s.started, s.store.Horizon[1] = true, start
	s.env.ArenaBytes, s.env.UnsettledBytes = s.env.Arenas.Bytes()+bulkValueBytes, 1<<30
	return s
}

func remoteEntry(at stamp.Time, flags uint8, bytes int) *mvcc.Entry {
	e := &mvcc.Entry{From: at, Safe: at, Origin: 1, Record: mvcc.Record{Version: stamp.Version{Time: at}, Flags: flags}}
	e.Own([]byte("fare"), make([]byte, bytes))
	return e
}

func TestACopysRecordsLeaveRoomForItsEntries(t *testing.T) {
	s := nearlyFull()
	record := mvcc.Record{Version: stamp.Version{Time: start}, Value: make([]byte, bulkValueBytes)}
	s.copying.merge(&wire.State{
		Entries: []*mvcc.Entry{remoteEntry(start+1, 0, bulkValueBytes)},
		Records: []wire.KeyRecord{{Key: []byte("seat"), Record: record}},
	})
	if s.spilled.Len() != 1 {
		t.Errorf("%d of two values were spilled, with room for one", s.spilled.Len())
	}
}

func TestADeleteMakesNoRoomUntilItHasSettled(t *testing.T) {
	s := nearlyFull()
	s.env.ArenaBytes = 0
	s.intake.hold(remoteEntry(start, mvcc.Dead, 0))
	if s.intake.hold(remoteEntry(start-1, 0, bulkValueBytes)); s.spilled.Len() != 1 {
		t.Error("the value was let into a full arena")
	}
	s.store.Settle(1)
	if s.intake.hold(remoteEntry(start-1, 0, bulkValueBytes)); s.spilled.Len() != 1 {
		t.Error("the value stays on disk after its tombstone has settled")
	}
}

func TestAReplicaIsNotReadyUntilItsOfficeIsSynced(t *testing.T) {
	s, _ := activeReplica()
	s.current, s.watermark[s.home], s.env.Syncs.Always = true, start, true
	if s.Status().Serving {
		t.Error("it is said to serve before any sync")
	}
	s.env.Syncs.Begin()
	if s.env.Syncs.End(); !s.Status().Serving {
		t.Error("it is not said to serve after the sync")
	}
}

// A write's past may name a time in this region's outage, and a snapshot's view too.
func TestAReaderIsLiftedOnlyToATimeThatWasServed(t *testing.T) {
	const outage = stamp.Second
	for dep, want := range map[stamp.Time]stamp.Time{start - outage: start - outage, start - outage/2: start + 1} {
		s, _ := activeReplica()
		s.watermark[s.home] = start + 1
		s.gate.RefuseTimes(s.home, stamp.Intervals{{From: start - outage, To: start}})
		e := remoteEntry(start, 0, 0)
		e.Deps[s.home] = dep
		if reply := showEntry(s, e, &wire.Request{Verb: wire.Snapshot, Cut: stamp.Vector{start - outage/4, start}}).Reply; reply.Past[s.home] != want {
			t.Errorf("a dependency on %d gives %d, want %d", dep-start, reply.Past[s.home]-start, want-start)
		}
	}
}

func TestAWatermarkJustAfterTheDisksCountsThoughTheClockBeganEarlier(t *testing.T) {
	for lead, refused := range map[stamp.Time]bool{step / 2: false, 2 * step: true} {
		s, _ := activeReplica()
		s.audit.addDoubts(&wire.Doubts{Outages: stamp.Intervals{{From: start, To: start + stamp.Second}}, Restarted: start - 5*ms})
		s.gate.Vouch(start + lead)
		if s.audit.tickDoubts(); s.gate.Refused(s.home).Has(start+lead) != refused {
			t.Errorf("%v after the disks, refused is %t", lead.Duration(), !refused)
		}
	}
}

func TestAWriteFromBeforeAnUnheardLossIsRefused(t *testing.T) {
	const era = start - 10*ms
	for name, story := range map[string]struct {
		born, heard stamp.Time
		want        wire.Outcome
	}{
		"unheard":           {era - 1, era - 1, wire.TooOld},
		"made after it":     {era, era - 1, wire.OK},
		"not of this shard": {era - 1, era, wire.OK},
	} {
		s, _ := activeReplica()
		s.env.Map.Regions[1], s.watermark[1] = &topology.Region{}, story.heard
		req := &wire.Request{Verb: wire.Write, Era: era, Keys: [][]byte{[]byte("fare")}}
		req.Write.Record.Version.Time = story.born
		if got := s.writes.checkLimits(req); got != story.want {
			t.Errorf("%s: the outcome is %d, want %d", name, got, story.want)
		}
	}
}

func TestAnOlderSessionGetsLostFromTheFirstStepOfACopyAfterALoss(t *testing.T) {
	s, _ := activeReplica()
	far := topology.MakeID(1, 1)
	s.env.Map.Regions[1] = &topology.Region{}
	s.copying.beginCopy(far, 1)
	freed := wire.KeyRecord{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start - 1}, Flags: mvcc.Dead}}
	s.copying.onState(far, &wire.State{
		Step: s.copying.request.Step, Life: 1, Cursor: 1, Records: []wire.KeyRecord{freed},
		Marks: wire.Marks{1: {Epoch: uint64(start), Loss: wire.Loss{At: start, Hides: start}}},
	})
	if s.gate.Check(&wire.Request{Cut: stamp.Vector{start - 1}}) != recovery.Lost {
		t.Error("it is served, though its value may have been freed")
	}
}

func TestAReaderIsLiftedOutOfAnotherGroupsOutage(t *testing.T) {
	const outage = stamp.Second
	for dep, want := range map[stamp.Time]stamp.Time{start - outage: start - outage, start - outage/2: start + 1} {
		s, _ := activeReplica()
		s.watermark[s.home] = start + 1
		s.env.Uptime.Intervals = stamp.Intervals{{From: 1, To: start - outage}, {From: start, To: start + 1}}
		e := remoteEntry(start, 0, 0)
		e.Deps[s.home] = dep
		if reply := showEntry(s, e, &wire.Request{Verb: wire.Snapshot, Cut: stamp.Vector{start, start}}).Reply; reply.Past[s.home] != want {
			t.Errorf("a dependency on %d gives %d, want %d", dep-start, reply.Past[s.home]-start, want-start)
		}
	}
}
