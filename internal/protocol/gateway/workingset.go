package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// AddToWorkingSet adds what the calls to a node use.
func (g *Gateway) AddToWorkingSet(set *prefetch.Set, id topology.NodeID) {
	if p := g.index.AddToWorkingSet(set, id); p != nil {
		prefetch.Add(set, p)
	}
}
