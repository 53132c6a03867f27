package node

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// VisibilityLag is the age from which a region's writes are visible here to any
// session, if that is known yet.
func (s *Status) VisibilityLag(origin stamp.Region) (lag stamp.Time, known bool) {
	shown := cmp.Or(s.Floor, &s.Cut)[origin]
	if shown == 0 {
		return 0, false
	}
	return max(0, s.Now-shown), true
}

// ReplicationLag is how far the slowest replica is behind a region's writes, if any
// replica has heard from that region.
func (s *Status) ReplicationLag(origin stamp.Region) (lag stamp.Time, known bool) {
	for i := range s.Replicas {
		if at := s.Replicas[i].Watermark[origin]; at != 0 {
			lag, known = max(lag, s.Now-at), true
		}
	}
	return lag, known
}

// WorstLags returns the highest of each lag, over the live regions of m.
func (s *Status) WorstLags(m *topology.Map) (visibility, replication stamp.Time) {
	for r := range stamp.Region(stamp.MaxRegions) {
		if m.Live(r) {
			v, _ := s.VisibilityLag(r)
			w, _ := s.ReplicationLag(r)
			visibility, replication = max(visibility, v), max(replication, w)
		}
	}
	return visibility, replication
}

// shown is the floor. Where that is held at nothing, since a scope's regions have yet to
// report, reads show what has settled.
func (n *core) shown() stamp.Vector {
	floor := n.env.Floor()
	for r, at := range floor {
		if at == 0 && n.env.Cut[r] != 0 {
			floor[r] = n.horizon(stamp.Region(r))
		}
	}
	return floor
}

// horizon returns how far the node's replicas have settled region r's writes. After
// a restart that is ahead of the regional cut.
func (n *core) horizon(r stamp.Region) (at stamp.Time) {
	for _, s := range n.replicas {
		at = max(at, s.Horizon(r))
	}
	return at
}
