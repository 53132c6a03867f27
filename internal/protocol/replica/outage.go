package replica

import "github.com/waypoint-cache/waypoint/internal/stamp"

// How a replica tells that a group of its shard, here or in another region, has lost
// two replicas. Such a group closes no time, so its watermark stands still.

// Stranded reports whether the replica is out of office, or has no peer to close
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
		if s.watermark[r] < since && s.knownReach(r) < since {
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
