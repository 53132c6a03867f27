package node

import (
	"github.com/waypoint-cache/waypoint/internal/replica"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// canvass checks the map with the region's other nodes before a group is
// refounded. Three former holders that have an old map and old disks would
// otherwise start a second group. It does not ask the council, which the same
// disaster may have taken.
type canvass struct {
	maps map[topology.NodeID]heardMap
}

type heardMap struct {
	version uint64
	at      stamp.Time
}

// canvassLife is how long a node's word on its map counts.
const canvassLife = 500 * ms

func (n *Node) mapVersion() uint64 {
	if region := n.env.Map.Regions[n.home]; region != nil {
		return region.Version
	}
	return 0
}

func (n *Node) hearMap(from topology.NodeID, version uint64) {
	if n.maps == nil {
		n.maps = map[topology.NodeID]heardMap{}
	}
	n.maps[from] = heardMap{version, n.env.Mono}
}

func (n *Node) tickCanvass() {
	region := n.env.Map.Regions[n.home]
	if n.env.MapCurrent = false; region == nil || !region.Founding && n.env.Mono-n.env.StuckAt > canvassLife {
		return
	}
	for _, heard := range n.maps {
		if heard.version > region.Version && n.env.Mono-heard.at < inTouch {
			return
		}
	}
	// An operator may found a group when most of the region is gone.
	n.env.MapCurrent = region.Founding || n.enoughAnswer(region.Nodes)
}

// enoughAnswer asks all nodes, and reports whether most have answered. Where two
// seats could have moved elsewhere, the group's own three are not enough.
func (n *Node) enoughAnswer(nodes []topology.Node) bool {
	heard := 0
	for i := range nodes {
		p := n.peer(nodes[i].ID)
		if p == n.self || n.env.Mono-n.maps[p.id].at < canvassLife {
			heard++
		}
		if p != n.self && n.env.Mono-p.pingedAt > 4*replica.IdleBeat {
			n.ping(p)
		}
	}
	return heard > len(nodes)/2 && (heard > topology.Seats || len(nodes) <= topology.Seats+1)
}
