package node

import (
	"fmt"
)

// Replay applies one batch of the journal.
func (n *Node) Replay(batch []byte) error {
	for len(batch) > 0 {
		shard, m, rest, err := n.reader.Next(batch)
		if err != nil {
			return err
		}
		if int(shard) >= len(n.seatOf) {
			return fmt.Errorf("the journal has shard %d, and the cluster only %d shards", shard, len(n.seatOf))
		}
		if n.seatOf[shard] == nil {
			n.addSeat(shard)
		}
		if err := n.seatOf[shard].Replay(m); err != nil {
			return err
		}
		batch = rest
	}
	return nil
}

// TakeJournal returns the next batch for the journal, or nothing. The bytes are
// good until the next call on the Node.
func (n *Node) TakeJournal() []byte {
	n.env.Promised = false
	return n.env.Journal.Take()
}

// idleJournalBytes is the most that is held back for a later write.
const idleJournalBytes = 64 << 10

// JournalDue reports whether TakeJournal must be called before output leaves.
func (n *Node) JournalDue() bool { return n.env.Promised || n.env.Journal.Len() > idleJournalBytes }

// BeginCheckpoint starts to write the node's whole state to the journal again.
// Take the journal, start a new segment, and call this, with nothing between.
func (n *Node) BeginCheckpoint() {
	for _, s := range n.seats {
		s.BeginCheckpoint()
	}
}

// ContinueCheckpoint adds about so many bytes of state to the journal. Once it
// returns true and the journal is synced, the older segments may go.
func (n *Node) ContinueCheckpoint(bytes int) (done bool) {
	for _, s := range n.seats {
		if bytes, done = s.ContinueCheckpoint(bytes); !done {
			return false
		}
	}
	return true
}
