package observe

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// noteFounding counts all of a group as copying while it is being founded: two replicas wait for
// the founder's copy, and it then waits for theirs. The map's word alone would hide a group that
// has lost nodes, since a region is being founded for as long as any group is down.
func noteFounding(report *survey.Report, m *topology.Map, self topology.NodeID) {
	if m == nil || !m.Live(self.Region()) || !m.Regions[self.Region()].Founding {
		return
	}
	absent := func(place topology.Replica) bool {
		holder := place.Holder.Node
		return holder != self && !slices.ContainsFunc(report.Links, func(l link.Status) bool { return l.Peer == holder && l.Up })
	}
	for i := range report.Replicas {
		held := &report.Replicas[i]
		group, stuck := m.Group(self.Region(), held.Shard), held.State == replica.AwaitsNodes || held.State == replica.AwaitsOperator
		held.Copying = held.Copying || !stuck && !slices.ContainsFunc(group[:], absent)
	}
}
