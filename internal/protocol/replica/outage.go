package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How a replica tells that a group of its shard, here or in another region, has lost
// two replicas. Such a group closes no time, so its watermark stands still.

// Stranded reports whether the replica is inactive, or has no peer to close
// time with. It then speaks for no group.
func (s *Replica) Stranded() bool {
	return !s.current || s.watermark[s.home] < s.env.Now-staleAfter
}

// Starved has a bit for each region whose writes stopped coming seconds ago, to
// this replica and to all that it is in touch with. A backlog that is on its way
// starves nobody.
func (s *Replica) Starved() (regions uint8) {
	since := s.env.Now - 2*staleAfter
	for r := range s.remotes {
		if s.watermark[r] >= since {
			continue
		}
		// A replica that has just started has yet to learn what the others have.
		if known := s.knownReach(r); known != 0 && known < min(since, s.watermark[r]+staleAfter) {
			regions |= 1 << r
		}
	}
	return regions
}

// knownReach returns the highest watermark for region r that a neighbour has reported.
func (s *Replica) knownReach(r stamp.Region) (t stamp.Time) {
	for _, j := range s.others() {
		t = max(t, s.peers[j].progress.Watermark[r])
	}
	for q := range s.remotes {
		t = max(t, s.origins[q].far.Watermark[r])
	}
	return t
}

// behindOnlyWhereStarved reports whether the replica is near the cut for every region
// whose writes are to be had. No other replica could then give a newer answer.
func (s *Replica) behindOnlyWhereStarved() bool {
	excused := s.Starved() | s.env.Sealed
	for r := range s.remotes {
		if excused&(1<<r) == 0 && s.watermark[r]+staleAfter < s.env.Cut[r] {
			return false
		}
	}
	return true
}

// Listen judges how region r's writes are coming in, by an active replica or by nil.
func (e *Env) Listen(s *Replica, r stamp.Region) nodeview.Hearing {
	if s == nil {
		return e.Hear(r, nil)
	}
	return s.listen(r)
}

func (s *Replica) listen(r stamp.Region) nodeview.Hearing {
	f := &s.origins[r].feed
	return s.env.Hear(r, &nodeview.Inbound{Held: max(s.watermark[r], s.knownReach(r)), Direct: f.direct, Patience: f.patience})
}
