package replica

import (
	"sort"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Flow control by memory. An entry stays on the heap of each replica until it has
// settled and every neighbour has it, and no replica can refuse one that another has
// logged. So each node advertises its headroom, like a receive window, and a write waits
// at its coordinator until it fits the least of its shard's. A threshold alone would be
// heard of too late, by however long a node or its link was held up.

// Window is a node's part in that. Both sizes are those of entries.
type Window struct {
	// Headroom is how much more the node can take.
	Headroom int64
	// InFlight is how much it has coordinated that the last reports of other replicas may lack.
	InFlight int64
}

// admits reports whether a write may be added to what is in flight. Each of a group's
// coordinators may use its share of the headroom.
func (w *Window) admits(headroom int64) bool { return w.InFlight*topology.Replicas < headroom }

// awaitsHeadroom reports whether a write must wait for memory. One that deletes, or
// that will be refused as its shard is full, need not.
func (s *writes) awaitsHeadroom(req *wire.Request) bool {
	if deletes(req) {
		return false
	}
	full, headroom := s.neighbours.shardMemory()
	return !s.env.admits(headroom) && (!full || !grows(req))
}

func (s *group) InFlight() int64 {
	acked := s.own().last
	for _, j := range s.others() {
		if p := &s.neighbours.peers[j]; s.env.Mono-p.heard < silence {
			acked = min(acked, p.acked)
		}
	}
	for r := range s.remotes {
		if f := &s.origins[r].follower; !f.still(s.env.Mono) {
			acked = min(acked, f.applied)
		}
	}
	s.sent.forgetBefore(s.env.Mono - silence)
	return s.sent.bytesAfter(acked)
}

// recentWrites sums a replica's latest entries, without a look at each on every tick.
type recentWrites struct {
	total   int64
	batches []writeBatch
}

// writeBatch is the entries of one millisecond.
type writeBatch struct {
	began stamp.Time
	// last is its last position, and before the total as it began.
	last   uint64
	before int64
}

func (w *recentWrites) add(now stamp.Time, seq uint64, bytes int64) {
	if n := len(w.batches); n == 0 || now-w.batches[n-1].began >= ms {
		w.batches = append(w.batches, writeBatch{began: now, before: w.total})
	}
	w.batches[len(w.batches)-1].last = seq
	w.total += bytes
}

func (w *recentWrites) forgetBefore(t stamp.Time) {
	for len(w.batches) > 0 && w.batches[0].began < t {
		w.batches = w.batches[1:]
	}
}

// bytesAfter returns the size of the batches that reach past a position.
func (w *recentWrites) bytesAfter(seq uint64) int64 {
	i := sort.Search(len(w.batches), func(i int) bool { return w.batches[i].last > seq })
	if i == len(w.batches) {
		return 0
	}
	return w.total - w.batches[i].before
}
