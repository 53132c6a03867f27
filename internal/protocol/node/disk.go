package node

import (
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// The node keeps within the disk that the manual says to allow: diskLimits times its memory
// limit and diskSlackBytes, and as many times what waits for another node or region.
//
// A compaction has the state in the journal twice, and tombstones are in the scratch file too.
// So writes are refused while a minute's tombstones would not fit, a retention lease ends once those that
// it keeps would not, and writes are paced during a compaction that they would otherwise outrun.

// tombstonesFillDisk reports whether those of short-lived keys have used up their part.
func (n *memory) tombstonesFillDisk() bool { return n.spareDisk() < 0 }

// spareDisk returns what the data and those tombstones leave.
func (n *memory) spareDisk() int64 {
	return diskLimits*n.limit + diskSlackBytes*3/4 - 2*n.env.Arenas.Bytes() - tombstoneCopies*n.boundedTombstones()
}

// boundedTombstones returns a minute's bytes of them. A node that evicts refuses no write, so its count as waiting.
func (n *memory) boundedTombstones() int64 {
	if n.evicts {
		return 0
	}
	return n.env.Reclaimer.RecentlyArchived(n.env.Now)
}

func (n *memory) countRetained() {
	aged := n.env.Reclaimer.Aged(n.env.Now)
	n.aged, n.retained = aged, n.retained+aged-n.aged
	if n.retained != 0 && !slices.ContainsFunc(n.replicas, (*replica.Replica).Retaining) {
		n.retained = 0
	}
	n.env.LeaseTooCostly = tombstoneCopies/archivedMinutes*n.retained > max(n.spareDisk(), 0)
}

// JournalBudget returns the disk that the journal may take at the end of a compaction.
func (n *memory) JournalBudget() int64 {
	if n.env.Scratch == nil {
		return math.MaxInt64
	}
	waiting := max(n.env.Scratch.Bytes()-archivedMinutes*n.boundedTombstones()-n.retained, 0)
	return diskLimits*(n.limit+waiting) + diskSlackBytes - n.env.Scratch.FileBytes()
}

// WrittenBytes returns about how much the journal has taken of new writes. It leaves out
// backlogs and copies, which no writer could slow.
func (n *memory) WrittenBytes() int64 { return n.env.WrittenBytes }

// PaceWriters has writers, in every region, wait once WrittenBytes has reached a mark. Zero ends that.
func (n *memory) PaceWriters(mark int64) { n.writtenMark = mark }

func (n *memory) limitHeadroomByDisk() {
	if n.writtenMark != 0 {
		n.env.Headroom = min(n.env.Headroom, max(n.writtenMark-n.env.WrittenBytes, 0))
	}
}

// CheckpointWanted reports whether a change of scope waits for a checkpoint.
func (n *memory) CheckpointWanted() bool {
	return slices.ContainsFunc(n.replicas, (*replica.Replica).WantsCheckpoint)
}

// CheckpointKept must be called once the segments before a checkpoint have gone.
func (n *memory) CheckpointKept() {
	for _, s := range n.replicas {
		s.CheckpointKept()
	}
}
