package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A fresh read must show a local write once its dependencies have arrived in the
// region. It may not sooner, or its session would wait for them at another shard. The
// regional cut says what has arrived, but is a little old, and leaves out what only one
// replica of some shard has, though a client may have read it there. So a read for which
// that matters has the node poll the region, and goes by the answers to a poll that is
// later than itself. It does not wait for the dependencies themselves, which anyone can
// make up, unless it Insists.

// CutPoll is how the replicas ask the node for a poll.
type CutPoll struct {
	// Due says that the node is to send one, and AskedAt is the monotonic time of the last.
	Due     bool
	AskedAt stamp.Time
	Found   cut.Finding
}

// awaitsPoll reports whether a fresh read is to wait, and may ask for a poll. It raises view
// if the read needs what a poll has found.
func (s *Replica) awaitsPoll(req *wire.Request, view *mvcc.View, waited stamp.Time) bool {
	p, came, coming := &s.env.CutPoll, s.env.Mono-waited, s.mayArrive(req, view)
	if !s.hidesWithin(req.Keys, view, &coming) {
		return false
	}
	arrived := view.At
	arrived.Merge(&s.env.Cut) // the floor may be held behind it
	s.lookAsFar(arrived, req, view, &coming)
	// What only one replica has comes last, since its disk may be lost with the region that sent it.
	if p.Found.Most >= came-ReadWait && !s.gap.Open() {
		arrived.Merge(&p.Found.Arrived)
		s.lookAsFar(arrived, req, view, &coming)
	}
	if !s.hidesWithin(req.Keys, view, &coming) {
		return false
	}
	// A paused node is not waited for as long as a group that is silent.
	if p.Found.All >= came || p.Found.Most >= came && waited >= s.env.Tuning.Stream || waited >= ReadWait/2 {
		return req.Insists
	}
	if p.AskedAt < came {
		p.Due = true
		s.wake()
	}
	return true
}

// lookAsFar raises view to what has arrived, within coming, if that shows a further write.
func (s *Replica) lookAsFar(arrived stamp.Vector, req *wire.Request, view *mvcc.View, coming *stamp.Vector) {
	if arrived.Limit(coming); s.hidesWithin(req.Keys, view, &arrived) {
		view.At = arrived
	}
}

// noteViewed records what a fresh read gives its session beyond the floor, and what the token needed.
func (s *Replica) noteViewed(past, floor, need *stamp.Vector) {
	for r := range s.otherRegions {
		if past[r] > max(floor[r], need[r]) {
			s.env.Viewed.Raise(r, past[r])
		}
	}
}

// mayArrive returns the furthest that a read's view might come by waiting. The cut is
// exact for a region that is cut off, once the horizon has caught up with it.
func (s *Replica) mayArrive(req *wire.Request, view *mvcc.View) stamp.Vector {
	coming := view.At
	for r := range s.otherRegions {
		if req.Insists || s.env.Cut[r] != s.store.Horizon[r] || s.env.Listen(nil, r) != Unheard {
			coming[r] = stamp.Never
		}
	}
	s.env.Clamp(&coming)
	s.env.StopAtViewed(&coming, &view.At)
	return coming
}

// hidesWithin reports whether view hides a local write of one of the keys, whose
// dependencies are within deps.
func (s *Replica) hidesWithin(keys [][]byte, view *mvcc.View, deps *stamp.Vector) bool {
	return *deps != view.At && slices.ContainsFunc(keys, func(key []byte) bool { return s.store.Hides(keyspace.Hash(key), key, view, deps) })
}

// arrived returns how far the view will reach once the cut has caught up. A cut that
// the horizon has caught up with stands still, and will not. A write outside scopes began only
// once some replica of the region had its past, though this one may not have it yet.
func (s *Replica) arrived(view *mvcc.View) stamp.Vector {
	arrived, arrivals := view.At, s.arrivals()
	for r := range s.otherRegions {
		switch cut := s.env.Cut[r]; {
		case cut != 0 && cut == s.store.Horizon[r]:
		case s.regions == topology.Everywhere:
			arrived[r] = stamp.Never
		default:
			arrived[r] = max(arrived[r], arrivals[r])
		}
	}
	s.env.Clamp(&arrived)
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
