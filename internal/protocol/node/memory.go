package node

import (
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// memory keeps the node within its limit.
//
// Writes are refused, in every region, from 80% of the limit at any replica.
// The rest is for writes that other replicas have already taken, and for logs.
type memory struct {
	limit, used, logBytes int64
	// marks are taken every markEvery, the latest first. Base is what was used
	// before the cut last stopped for some region.
	marks [2]mark
	base  int64
	// absent has a bit for each region that fell silent, until its cut moves again.
	absent uint8
	evicts bool
	// replayed counts the journal's bytes since a replay last reclaimed memory.
	replayed int64
	// stores is a buffer for reclaim.
	stores []*mvcc.Store
}

type mark struct {
	at    stamp.Time
	owned int64
	cut   stamp.Vector
}

const markEvery = 150 * ms

const (
	// The shares of the limit, in percent.
	fullShare    = 80
	logShare     = 10
	heapOverhead = 2 // the collector lets garbage grow as large as what is live
)

func (n *Node) setLimit(limit int64, evict bool) {
	if n.limit = limit; limit <= 0 {
		n.limit = math.MaxInt64 / 100
	}
	n.shareLogBytes()
	n.evicts = evict
	n.allowDeletes(n.env.Tuning.Grace)
}

func (n *Node) shareLogBytes() {
	n.env.ShareBytes = n.env.Tuning.ShareBytes / int64(max(len(n.replicas), 1))
	n.env.LogBytes = n.ownLogBytes()
}

// ownLogBytes is what each replica's logs may hold without borrowing.
func (n *Node) ownLogBytes() int64 {
	return min(n.env.Tuning.LogBytes, n.limit*logShare/100/heapOverhead) / int64(max(len(n.replicas), 1))
}

func (n *Node) measureMemory() {
	var heap, borrowed int64
	own := n.ownLogBytes()
	n.logBytes = 0
	for _, s := range n.replicas {
		logs, unsettled := s.HeapBytes()
		n.logBytes += logs
		heap += max(logs, unsettled)
		borrowed += max(logs-max(unsettled, own), 0)
	}
	n.used = n.env.Arena.Bytes() + n.env.Reclaimer.Bytes() + heapOverhead*heap
	if n.evicts {
		// Writes are refused only if eviction falls behind.
		n.env.Full = n.env.Arena.Bytes() > n.limit+n.limit/10
		return
	}
	// Logs give back what they have borrowed, so it has no part in sharing out the
	// room. But that takes up to seconds if a neighbour is being sent those entries.
	owned := n.used - heapOverhead*borrowed
	limit := n.writeLimit(owned)
	n.env.Full = owned > limit || n.used > n.fullAt()
	n.lendToLogs(limit - n.env.Arena.Bytes())
}

// lendToLogs lets logs use half of the room that values have left, since a backlog
// is repaired in seconds from logs, and in minutes by copies. Replicas share it evenly
// only once it is used up.
func (n *Node) lendToLogs(room int64) {
	budget := min(n.env.Tuning.LogBytes, room/2/heapOverhead)
	if n.logBytes > budget {
		budget /= int64(max(len(n.replicas), 1))
	}
	n.env.LogBytes = max(n.ownLogBytes(), budget)
}

func (n *Node) fullAt() int64 { return n.limit * fullShare / 100 }

// writeLimit returns the use, less what logs have borrowed, at which writes are
// refused. While regions are out of touch they fill up too, and all of it must fit
// when they are back. So the room that was left is shared out by region. The absent
// count double, because their writes wait on the heap until the cut has passed them.
func (n *Node) writeLimit(owned int64) int64 {
	if n.env.Mono-n.marks[0].at >= markEvery {
		n.marks = [2]mark{{n.env.Mono, owned, n.env.Cut}, n.marks[0]}
	}
	var present, absent, returning int64
	for r := range stamp.Region(stamp.MaxRegions) {
		if !n.env.Map.Live(r) {
			continue
		}
		// A cut that stalls while the region is heard from only shows an overload.
		switch {
		case r == n.home || n.env.Cut[r] > n.marks[1].cut[r]:
			n.absent &^= 1 << r
		case !slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return s.Hears(r) }):
			n.absent |= 1 << r
		case n.absent&(1<<r) != 0:
			returning++
		}
		if n.absent&(1<<r) == 0 {
			present++
		} else {
			absent++
		}
	}
	full := n.fullAt()
	if absent == 0 {
		n.base = n.marks[1].owned
	} else if slices.ContainsFunc(n.replicas, func(s *replica.Replica) bool { return !s.Current() }) {
		n.base = owned // it is only catching up with its group
	}
	if absent == 0 || n.base >= full {
		return full
	}
	// The backlog of a region that is back takes up the room that was kept for it.
	// A quarter of that stays kept, for what has yet to come.
	share := (full - n.base) / (present + heapOverhead*absent)
	return n.base + share*present + share*heapOverhead*returning*3/4
}
