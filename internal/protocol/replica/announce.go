package replica

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A plain read must show a write or a decision that another region has made for a caller in this one. Nodes learn
// of the floor at different moments, so the caller's node announces its past to the key's group. For a plain
// decision it has a poll announce that to every group; see gateway/handover.go.
//
// A replica takes that once its own floor covers it, so that no reader comes to depend on what other shards
// lack. It answers when a peer has echoed a report that carries it. Two replicas then know, and a fresh read
// hears from two.

// unannounced is the waiter.fresh of an announcement that waits for the floor.
const unannounced = math.MaxUint64

// announce returns what echoed must reach before such a request is answered.
func (s *reads) announce(req *wire.Request) (fresh uint64) {
	past := req.Cut
	if req.Verb == wire.Tally {
		past = req.Announced
	}
	if _, awaits := s.env.Awaits(&past, s.Horizon); awaits {
		return unannounced
	}
	past[s.home] = 0
	s.group.takeAnnounced(&past)
	return s.group.askFresh()
}

// takeAnnounced journals an announcement before anyone can hear that the replica has it. It waits for no sync.
func (s *group) takeAnnounced(past *stamp.Vector) {
	if !s.announced.Covers(past) {
		s.announced.Merge(past)
		s.journalAnnounced()
	}
}

func (s *group) journalAnnounced() {
	if s.announced != (stamp.Vector{}) {
		s.journal.note(&wire.Announced{Past: s.announced})
		s.env.Promised = true
	}
}

// withAnnounced returns a request, or for a fresh one that would miss an announcement, a copy whose token covers that.
func (s *reads) withAnnounced(req *wire.Request) *wire.Request {
	if req.Verb < wire.Fresh {
		return req
	}
	announced, shown := s.group.announced, s.floor()
	s.env.Clamp(&announced)
	if shown.Limit(&s.watermark); shown.Covers(&announced) && !s.gap.Entered(&announced) { // within a gap, only a token lifts the view
		return req
	}
	raised := *req
	raised.Cut.Merge(&announced)
	return &raised
}
