package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A fresh read must show a local write once its dependencies have arrived in the
// region. It may not sooner, or its session would wait for them at another shard. The
// regional cut says what has arrived, but is a little old. So a read for which that
// matters has the node poll the region, and goes by the answer. It never waits for
// the dependencies themselves, which anyone can make up.

// CutPoll is how the replicas ask the node for a poll.
type CutPoll struct {
	// Due says that the node is to send one.
	Due bool
	// Reads wait for it up to the monotonic time until, and next is when another may begin.
	until, next stamp.Time
	// asked has the watermarks that have been polled for. To ask again would tell
	// little, and would go on for as long as a partition did.
	asked stamp.Vector
}

// End lets the reads go on, and allows another poll at the monotonic time next.
func (p *CutPoll) End(next stamp.Time) { p.until, p.next = 0, next }

// awaitsPoll reports whether a fresh read is to wait for a poll, which it may begin.
func (s *Replica) awaitsPoll(req *wire.Request, view *mvcc.View, waited stamp.Time) bool {
	p, patience := &s.env.CutPoll, s.env.Tuning.Stream
	arrived := s.arrivals()
	arrived[s.home] = 0
	open := s.env.Mono < p.until
	mayBegin := waited < patience && s.env.Mono >= p.next && !p.asked.Covers(&arrived)
	if !open && !mayBegin || !s.cutHides(req.Keys, view) {
		return false
	}
	if !open {
		p.Due, p.until, p.next = true, s.env.Mono+patience, s.env.Mono+2*patience
		p.asked.Merge(&arrived)
		s.wake()
	}
	return true
}

// cutHides reports whether view hides a local write of one of the keys, though its
// dependencies have reached this replica.
func (s *Replica) cutHides(keys [][]byte, view *mvcc.View) bool {
	arrived := s.arrived(view)
	if arrived == view.At {
		return false
	}
	return slices.ContainsFunc(keys, func(key []byte) bool { return s.store.Hides(keyspace.Hash(key), key, view, &arrived) })
}

// arrived returns how far the view will reach once the cut has caught up. A cut that
// the horizon has caught up with stands still, and will not.
func (s *Replica) arrived(view *mvcc.View) stamp.Vector {
	arrived, arrivals := view.At, s.arrivals()
	for r, cut := range s.env.Cut {
		if cut == 0 || cut != s.store.Horizon[r] {
			arrived[r] = max(arrived[r], arrivals[r])
		}
	}
	return arrived
}

// PollAnswer returns the replica's watermark. One with a gap vouches for nothing,
// since the cut may not stop inside that.
func (s *Replica) PollAnswer() stamp.Vector {
	if _, gap := s.Reach(); gap.Open() {
		return stamp.Vector{}
	}
	return s.promisedWatermark()
}

// Polled answers the reads that waited for a poll.
func (s *Replica) Polled() { s.retryReads() }
