package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// replayFrames returns a replica that has replayed a journal.
func replayFrames(t *testing.T, frames []byte) *Replica {
	t.Helper()
	s := restartedReplica()
	for len(frames) > 0 {
		_, m, rest, err := new(wire.Reader).Next(frames)
		if err != nil {
			t.Fatal(err)
		}
		replay(t, s, m)
		frames = rest
	}
	return s
}

// writeImages stands for the node's disk, and returns the blocks.
func writeImages(s *Replica) (blocks []byte) {
	for _, w := range s.env.Images.Take() {
		if blocks = append(blocks, w.Block...); w.Finish {
			s.ImageFinished(w.Name, 0)
		}
		s.env.Images.Done(&w)
	}
	return blocks
}

func keysHeld(s *Replica) int {
	keys, unsettled, _ := s.store.Sizes()
	return keys + unsettled
}

func TestEveryStepOfACheckpointIsBounded(t *testing.T) {
	const entries, stepBytes = 500, 64 << 10
	s, _ := activeReplica()
	takeBulk(s, entries)
	s.env.Journal.Take()
	s.checkpoint.BeginCheckpoint()
	var frames, image []byte
	for step, done := 0, false; !done; step++ {
		if step == 3 {
			settleBulk(s, entries/2)
		}
		_, done = s.checkpoint.ContinueCheckpoint(stepBytes)
		blocks := writeImages(s)
		batch := s.env.Journal.Take()
		if len(batch)+len(blocks) > stepBytes+scanSlack {
			t.Fatalf("step %d has %d bytes", step, len(batch)+len(blocks))
		}
		image = append(image, blocks...)
		frames = append(frames, batch...)
	}
	after := replayFrames(t, frames)
	for reader := new(wire.Reader); len(image) > 0; {
		_, m, rest, err := reader.Next(image)
		if err != nil || len(after.Images()) != 1 {
			t.Fatalf("the journal names %d images; %v", len(after.Images()), err)
		}
		after.Load(m.(*wire.Settled).Records, m.(*wire.Settled).Keys)
		image = rest
	}
	settleBulk(after, entries)
	if keys, _, _ := after.store.Sizes(); keys != entries || after.replaying.hollow {
		t.Errorf("%d of %d keys came back; hollow: %v", keys, entries, after.replaying.hollow)
	}
}

func TestABrokenCheckpointIsDisownedWithoutRewritingIt(t *testing.T) {
	s, _ := activeReplica()
	takeBulk(s, 100)
	s.env.Journal.Take()
	s.checkpoint.BeginCheckpoint()
	s.checkpoint.ContinueCheckpoint(50 * bulkValueBytes)
	frames := s.env.Journal.Take()

	first := replayFrames(t, frames)
	first.started = true
	first.env.Journal.Take()
	first.replaying.distrust()
	batch := first.env.Journal.Take()
	if len(batch) > bulkValueBytes {
		t.Errorf("the first batch has %d bytes", len(batch))
	}
	second := replayFrames(t, append(frames, batch...))
	if second.replaying.hollow || second.id.Complete || second.origins[1].held() != (wire.Positions{}) || keysHeld(second) != keysHeld(first) || keysHeld(first) < 50 {
		t.Errorf("hollow %v, complete %v, at %v with %d keys", second.replaying.hollow, second.id.Complete, second.origins[1].held(), keysHeld(second))
	}
}

func TestAKeptCheckpointStartsAgainIfTombstonesAreArchived(t *testing.T) {
	const entries = 500
	s, _ := activeReplica()
	s.env.Tuning.InlineBytes = entries * bulkValueBytes
	deletion := remoteEntry(start-stamp.Second, 0, 0)
	deletion.Flags = mvcc.Dead
	settleEach(s, deletion)
	takeBulk(s, entries)
	settleBulk(s, entries)
	s.checkpoint.BeginCheckpoint()
	s.checkpoint.ContinueCheckpoint(bulkValueBytes)
	if s.checkpoint.keptCursor() == 0 {
		t.Fatal("it starts again with no archive")
	}
	s.store.Limits.Expired = start + stamp.Second
	mvcc.NewReclaimer(scratch.InMemory(), false).Reclaim([]*mvcc.Store{s.store}, mvcc.Goal{})
	if at := s.checkpoint.keptCursor(); at != 0 {
		t.Errorf("it goes on from %d, with %d bytes archived", at, s.store.ArchivedBytes())
	}
}
