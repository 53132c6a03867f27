package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A group that cannot prove its history waits for its witnesses.
//
// Every committed write is on two replicas. So two disks that are provably as their processes
// left them hold all of the group's history. Any other disk may be a snapshot, after which the
// group went on. Only the third replica or another region could tell, so the group asks them
// before it serves. No timer ends that wait. An operator's recovery does.
//
// That lets the group serve, and gives nothing up. The third replica may have the only copy of
// later writes, and a newcomer in its place would pass the audit for it. So the group goes on
// naming it, and the planner leaves it its place until it has been heard, or is drained.
// If it loses the place unheard, the tokens that waited for its word are refused for good.

// Witnesses are those whom a group has yet to hear from.
type Witnesses struct {
	// Nodes hold replicas of the group.
	Nodes []topology.NodeID `json:"nodes,omitempty"`
	// Regions has a bit for each other region of which no node has answered.
	Regions uint8 `json:"regions,omitempty"`
}

// IsZero reports whether nobody is missing.
func (w *Witnesses) IsZero() bool { return len(w.Nodes) == 0 && w.Regions == 0 }

// Add takes in those of another group.
func (w *Witnesses) Add(more Witnesses) {
	nodes := slices.Concat(w.Nodes, more.Nodes)
	slices.Sort(nodes)
	w.Nodes, w.Regions = slices.Compact(nodes), w.Regions|more.Regions
}

// mostUnproved reports whether two or three of the group's disks are unproved.
func (s *inquiry) mostUnproved(a, b *answer) bool {
	return a.Unproved && b.Unproved || s.history.unproved && (a.Unproved || b.Unproved)
}

// awaitsWitnesses reports whether a group without two proved disks must go on waiting.
func (s *refounding) awaitsWitnesses() bool {
	s.awaited = Witnesses{Nodes: s.inquiry.silentHolders(), Regions: s.inquiry.unheardRegions() | s.inquiry.unheardOutsiders()}
	if s.awaited.IsZero() || s.founding() {
		return false
	}
	s.verdict = AwaitsWitnesses
	return true
}

// awaitedPeers returns those that may hold more than the disks from which the group serves.
func (s *audit) awaitedPeers() (nodes []topology.NodeID) {
	d := &s.gate.Doubts
	if s.phase != wire.Active || !d.Auditing() || !d.Unproved {
		return nil
	}
	for node := range s.otherReplicas {
		if node.Region() == s.home && !slices.Contains(d.Passed, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// noteEmptied takes word that a node has nothing of the shard. Once it has copied that, it
// would look like one whose disk had lost only its last moments.
func (s *audit) noteEmptied(node topology.NodeID) {
	if (node == s.env.Self || slices.Contains(s.awaitedPeers(), node)) && !slices.Contains(s.emptied, node) {
		s.emptied = append(s.emptied, node)
	}
}

// forgivenTimes returns those that the group may have given out, though no disk shows that. Beside
// unproved disks, an empty one is no reason to forgive any of the outage: it may have witnessed a lost history.
func (s *audit) forgivenTimes() stamp.Intervals {
	d := &s.gate.Doubts
	excused := d.Unproved && slices.Contains(s.emptied, s.env.Self)
	switch {
	case d.Copied:
		return nil
	case d.Inexact || !s.journal.exact && !excused:
		return d.Margins
	case len(s.emptied) > 0 && s.history.restamped: // a session may have the stamp that went with the lost disk
		return d.Margins
	}
	return nil
}

// alone reports whether the replica is complete, and neither peer has answered lately.
func (s *inquiry) alone() bool {
	others := s.others()
	return s.id.Complete && s.heard(others[0]) == nil && s.heard(others[1]) == nil
}

// silentHolders returns the peers that have not answered lately. A node that is only
// about to take a replica over cannot answer for it.
func (s *inquiry) silentHolders() (nodes []topology.NodeID) {
	group := s.env.Map.Group(s.home, s.shard)
	for _, j := range s.others() {
		if a, holder := s.heard(j), group[j].Holder.Node; a == nil || a.node != holder && !a.Complete {
			nodes = append(nodes, holder)
		}
	}
	return nodes
}

// unheardRegions has a bit for each other region that holds the shard, and has not answered lately.
func (s *inquiry) unheardRegions() (regions uint8) {
	for r := range s.remotes {
		heard := slices.ContainsFunc(s.answers, func(a answer) bool { return a.node.Region() == r && s.isRecentFar(&a) })
		if !heard && s.env.Map.Group(r, s.shard) != (topology.Group{}) {
			regions |= 1 << r
		}
	}
	return regions
}

// unheardOutsiders has a bit for each region that does not hold the shard, and has sent no ping.
// Those have no replica to ask, but their pings show whether this node's disk is old.
func (s *inquiry) unheardOutsiders() (regions uint8) {
	for r := range s.env.Map.LiveIn(topology.Everywhere) {
		if !s.regions.Has(r) && len(s.env.Map.Regions[r].Groups) > 0 {
			regions |= 1 << r
		}
	}
	return regions &^ s.env.Restarts.Heard
}
