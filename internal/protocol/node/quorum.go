package node

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// quorumCheck checks the map with the region's other nodes before a group is
// founded. Three former holders that have an old map and old disks would
// otherwise start a second group. It does not ask the Raft group, which the same
// disaster may have taken.
type quorumCheck struct {
	maps map[topology.NodeID]heardMap
}

type heardMap struct {
	version uint64
	at      stamp.Time
}

func (n *core) mapVersion() uint64 {
	if region := n.env.Map.Regions[n.home]; region != nil {
		return region.Version
	}
	return 0
}

func (n *pings) hearMap(from topology.NodeID, version uint64) {
	if n.maps == nil {
		n.maps = map[topology.NodeID]heardMap{}
	}
	n.maps[from] = heardMap{version, n.env.Mono}
}

// checkMapAgain forgets who agreed with the map. A new scope comes by links, and so may bring
// this node a replica of slots that have moved away since they did.
func (n *pings) checkMapAgain() {
	n.env.MapCurrent = false
	maps.DeleteFunc(n.maps, func(_ topology.NodeID, heard heardMap) bool { return heard.version <= n.mapVersion() })
}

func (n *pings) tickQuorumCheck() {
	region := n.env.Map.Regions[n.home]
	n.env.MapCurrent = false
	if region == nil || n.env.Mono-n.env.StuckAt > quorumCheckLife {
		return
	}
	for _, heard := range n.maps {
		if heard.version > region.Version && n.env.Mono-heard.at < inTouch {
			return
		}
	}
	switch {
	case !region.Founding:
		n.env.MapCurrent = n.enoughAnswer(region.Nodes)
	case slices.ContainsFunc(region.Groups, regranted):
		n.env.MapCurrent = n.mostReplicasAnswer(region.Groups)
	default:
		n.env.MapCurrent = n.enoughAnswer(region.Nodes[:min(len(region.Nodes), firstElectors)])
	}
}

// regranted reports whether a replica has changed hands since the region's first map.
func regranted(g topology.Group) bool {
	return slices.ContainsFunc(g[:], func(s topology.Replica) bool { return s.Holder.Grant > 1 })
}

// enoughAnswer reports whether most of the nodes have answered. Where two replicas
// could have moved elsewhere, the group's own three are not enough.
func (n *pings) enoughAnswer(nodes []topology.Node) bool {
	heard := 0
	for i := range nodes {
		if n.answers(nodes[i].ID) {
			heard++
		}
	}
	return heard > len(nodes)/2 && (heard > topology.Replicas || len(nodes) <= topology.Replicas+1)
}

// mostReplicasAnswer is the test for an operator's recovery. Most of the region's
// nodes may be gone, but it leaves two replicas of every group with living ones.
func (n *pings) mostReplicasAnswer(groups []topology.Group) bool {
	heard := 0
	for _, g := range groups {
		for _, replica := range g {
			if n.answers(replica.Holder.Node) {
				heard++
			}
		}
	}
	return heard > len(groups)*topology.Replicas/2
}

// answers asks a node for its map's version, and reports whether it has told it lately.
func (n *pings) answers(id topology.NodeID) bool {
	p := n.peer(id)
	if p != n.self && n.env.Mono-p.pingedAt > 4*nodeview.IdleBeat {
		n.ping(p)
	}
	return p == n.self || n.env.Mono-n.maps[id].at < quorumCheckLife
}
