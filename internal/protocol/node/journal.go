package node

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Foresee must be shown each batch, in order, before Replay is. The further ahead
// it is, the quicker Replay goes.
func (n *Node) Foresee(batch []byte) {
	for batch = wire.SkipData(batch); len(batch) > 0; batch = wire.SkipData(batch) {
		s, m, rest, err := n.nextJournalled(batch)
		if err != nil {
			return // Replay will say so
		}
		if scopes, ok := m.(*wire.Scopes); ok {
			n.numberShards(scopes.Table)
		} else {
			s.Foresee(m)
		}
		batch = rest
	}
}

// Replay applies one batch of the journal.
func (n *Node) Replay(batch []byte) error {
	size := len(batch)
	for len(batch) > 0 {
		s, m, rest, err := n.nextJournalled(batch)
		if err != nil {
			return err
		}
		batch = rest
		if s == nil {
			n.replayOwn(m)
			continue
		}
		if run, ok := m.(*wire.Watermarks); ok {
			n.replayWatermarks(s.Shard(), run)
			continue
		}
		n.upgradeJournalled(m)
		if err := s.Replay(m); err != nil {
			return err
		}
	}
	n.reclaimInReplay(size)
	return nil
}

// ReplayedCopy says that the journal is a copy of files that may have gone on since.
// Call it between Replay and Start.
func (n *Node) ReplayedCopy() {
	for _, s := range n.replicas {
		s.NoteCopied()
	}
}

// replayOwn applies a frame that belongs to no shard.
func (n *Node) replayOwn(m wire.Message) {
	switch m := m.(type) {
	case *wire.ClockOffsets:
		n.clock.Recall(m.Offsets)
		n.upgrade.over = true
	case *wire.Scopes:
		n.env.Scopes = m.Table
		n.numberShards(m.Table)
	case *wire.Restarted:
		n.env.ReplayRestarts(m)
	case *wire.Proposed:
		n.env.ReplayProposed(m)
	case *wire.Destroyed:
		n.env.ReplayDestroyed(m)
	case *wire.Witnessed:
		for _, reach := range m.Nodes {
			n.witness.hear(reach)
		}
		n.env.Restarts.Cleared = max(n.env.Restarts.Cleared, n.witness.reached(n.env.Self))
	}
}

// nextJournalled decodes the first frame of batch, and adds its replica if it
// belongs to one that is new.
func (n *Node) nextJournalled(batch []byte) (s *replica.Replica, m wire.Message, rest []byte, err error) {
	shard, m, rest, err := n.reader.Next(batch)
	if err != nil {
		return nil, nil, nil, err
	}
	if int(shard) >= len(n.replicaOf) {
		return nil, nil, nil, fmt.Errorf("the journal has shard %d, and the cluster only %d shards", shard, len(n.replicaOf))
	}
	switch m.(type) {
	case *wire.ClockOffsets, *wire.Scopes, *wire.Restarted, *wire.Proposed, *wire.Destroyed, *wire.Witnessed, *wire.Dictionary:
		return nil, m, rest, nil
	}
	s = n.replicaOf[shard]
	if s == nil {
		s = n.addReplica(shard)
	}
	return s, m, rest, nil
}

// TakeJournal yields the batches that are to be appended to the journal. Each is
// good until the next call on the Node.
func (n *Node) TakeJournal() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		n.env.Promised = false
		for rest := n.env.Journal.Take(); len(rest) > 0; {
			var batch []byte
			batch, rest = wire.CutBatch(rest, maxBatchBytes)
			if !yield(batch) {
				return
			}
		}
	}
}

// JournalDue reports whether TakeJournal must be called before output leaves.
func (n *Node) JournalDue() bool {
	return n.env.Promised || n.env.Journal.Len() > idleJournalBytes
}

// CheckpointBytes returns about the size of a checkpoint. It has none of the logs.
func (n *Node) CheckpointBytes() int64 {
	bytes := n.env.Arena.Bytes()
	for _, s := range n.replicas {
		_, unsettled := s.HeapBytes()
		_, spilled := s.SpilledBytes()
		bytes += unsettled + spilled + s.Store().ArchivedBytes()
	}
	return bytes
}

// BeginCheckpoint starts to write the node's whole state to the journal again.
// Take the journal, start a new segment, and call this, with nothing between.
func (n *Node) BeginCheckpoint() {
	n.env.Journal.Begin(n.env.Packer)
	n.env.Journal.Put(0, cmp.Or(n.offsets, &wire.ClockOffsets{}))
	if n.env.Scopes != nil {
		n.env.Journal.Put(0, &wire.Scopes{Table: n.env.Scopes})
	}
	n.env.Journal.Put(0, &n.env.Restarts.Restarted)
	n.env.Journal.Put(0, n.env.Proposed())
	n.env.Journal.Put(0, n.env.Destroyed())
	// The node is its own witness for the replicas that the checkpoint has no word of.
	n.witness.hear(wire.NodeReach{Node: n.env.Self, Reached: n.env.Restarts.Cleared})
	n.env.Journal.Put(0, &n.witness.Witnessed)
	for _, s := range n.replicas {
		s.BeginCheckpoint()
	}
}

// ContinueCheckpoint adds about so many bytes of state to the journal. Once it
// returns true and the journal is synced, the older segments may go.
func (n *Node) ContinueCheckpoint(bytes int) (done bool) {
	for _, s := range n.replicas {
		bytes, done = s.ContinueCheckpoint(bytes)
		if !done {
			return false
		}
	}
	return true
}
