package replica

import "github.com/waypoint-cache/waypoint/internal/stamp"

// leavesToPeer reports whether a read at this cut should go to another replica,
// because this one's gap would lift the session past the regional cut.
//
// The regional cut goes by two replicas of each shard, so the third is usually a
// little behind it when a partition begins. The gap of that one's backlog then
// starts below the cut, and takes in every session of the region. Lifted to the
// gap's end, they would wait at all shards until the whole backlog had come.
func (s *Replica) leavesToPeer(cut *stamp.Vector) bool {
	if !s.gap.Entered(cut) {
		return false
	}
	for r := range regionsIn(s.env.Sealed) {
		if s.endsInGap(r) {
			return true
		}
	}
	remote, high := *cut, s.gap.High
	remote[s.home], high[s.home] = 0, 0
	if floor := s.floor(); floor.Covers(&high) || remote.Covers(&high) {
		return false
	}
	for _, j := range s.others() {
		p := &s.peers[j]
		if s.env.Mono-p.heard < silence && p.progress.Watermark.Covers(&remote) && !p.progress.Gap.Entered(cut) {
			return true
		}
	}
	return false
}
