package control

import (
	"log/slog"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// sameAs reports whether a draft has no change.
func (s *State) sameAs(o *State) bool {
	return !s.Scopes.Newer(o.Scopes) && s.Founding == o.Founding && s.Closed == o.Closed && s.WoundDown == o.WoundDown &&
		slices.Equal(s.Nodes, o.Nodes) && slices.Equal(s.Groups, o.Groups) && slices.Equal(s.Starved, o.Starved) &&
		slices.Equal(s.Target, o.Target) && slices.Equal(s.Draining, o.Draining) && slices.Equal(s.Voters, o.Voters) && slices.Equal(s.Forgotten, o.Forgotten) &&
		slices.Equal(s.Invited, o.Invited) && slices.EqualFunc(s.Charters, o.Charters, func(p, q packet) bool { return p.Index == q.Index })
}

// Replicas counts the replicas that a node holds or is taking.
func (s *State) Replicas(id topology.NodeID) (count int) {
	for _, g := range s.Groups {
		if _, _, ok := g.Find(id); ok {
			count++
		}
	}
	return count
}

// logChanges tells the operator what a decision did.
func logChanges(log *slog.Logger, old, next *State) {
	for _, n := range next.Nodes {
		if was, ok := old.Member(n.Name); !ok {
			log.Info("admitted a node", "member", n.Name, "zone", n.Zone, "addr", n.PeerAddr, "drained", slices.Contains(next.Draining, n.ID))
		} else if was != n {
			log.Info("a node has new addresses", "member", n.Name, "addr", n.PeerAddr)
		}
		if slices.Contains(next.Starved, n.ID) && !slices.Contains(old.Starved, n.ID) {
			log.Warn("a node is starved of processors, so its replicas move to any that can take them", "member", n.Name)
		}
	}
	for _, n := range old.Nodes {
		if next.find(n.Name) < 0 {
			log.Info("removed a drained node", "member", n.Name)
		}
	}
	if !slices.Equal(old.Voters, next.Voters) {
		log.Info("the Raft group changed", "voters", next.VoterNames())
	}
	if left := next.Target.Remaining(next.Groups); !slices.Equal(old.Target, next.Target) {
		log.Info("planned a new placement", "seats_to_move", left)
	} else if !slices.Equal(old.Groups, next.Groups) {
		log.Info("moving replicas", "seats_to_move", left)
	}
	if next.Scopes.Newer(old.Scopes) {
		log.Info("the scopes changed", "step", next.Scopes.Version.Step, "scopes", len(next.Scopes.List), "changing", next.Scopes.Change.Prefix)
	}
	if old.Closed != next.Closed {
		log.Warn("the region was closed or opened to clients", "closed", next.Closed)
	}
	if old.Founding && !next.Founding {
		log.Info("every group serves")
	}
}

// VoterNames lists the Raft group.
func (s *State) VoterNames() (names []string) {
	for _, v := range s.Voters {
		names = append(names, v.Name)
	}
	return names
}
