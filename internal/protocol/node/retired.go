package node

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/cut"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The node's part in retiring a region; replica/retired.go has the whole story.

// endings is what an aggregator has heard of each retired region.
type endings [stamp.MaxRegions]cut.Ending

// noteRetired takes on the regions that the map says are gone.
func (n *core) noteRetired(m *topology.Map) {
	for r, region := range m.Regions {
		if region != nil && region.Retired && stamp.Region(r) != n.home {
			n.env.Retired |= 1 << r
		}
	}
}

// fenced reports whether a node is in a retired region. One that still runs could
// otherwise add to a history that the others have ended.
func (n *core) fenced(id topology.NodeID) bool { return n.env.Retired&(1<<id.Region()) != 0 }

// onDrained seals a retired region once every shard has drained it.
func (n *regionalCut) onDrained(shard keyspace.Shard, m *wire.Drained) {
	r := m.Origin
	if n.env.Sealed&(1<<r) != 0 {
		return
	}
	if n.endings[r] == nil {
		n.endings[r] = cut.Ending{}
	}
	n.endings[r][shard] = m.Extent
	// A scope's shards count wherever they are, so that all regions find the same time.
	sets := slices.DeleteFunc(n.env.Scopes.Founded(), func(set topology.RegionSet) bool { return !set.Has(r) || n.env.Map.Abandoned(set) })
	maps.DeleteFunc(n.endings[r], func(s keyspace.Shard, _ wire.Extent) bool { return !slices.Contains(sets, n.env.Map.SetOf(s)) })
	final, known := n.endings[r].Final(len(sets) * n.env.Map.Shards)
	if !known {
		return
	}
	seals := wire.Seals{Sealed: 1 << r}
	seals.Final[r], n.endings[r] = final, nil
	n.env.Seal(&seals)
}

// reportDrained tells the aggregators of the shards that have just been drained, and
// those of the regions that have no replica to tell them.
func (n *regionalCut) reportDrained() {
	if n.env.Retired == n.env.Sealed {
		return
	}
	for _, s := range n.replicas {
		for _, m := range s.TakeDrained() {
			for r := range n.env.Map.LiveIn(topology.Everywhere) {
				if r == n.home || !s.Regions().Has(r) {
					n.tellDrained(r, s.Shard(), &m)
				}
			}
		}
	}
}

func (n *regionalCut) tellDrained(r stamp.Region, shard keyspace.Shard, m *wire.Drained) {
	for _, aggregator := range n.env.Map.Group(r, 0) {
		if id := aggregator.Holder.Node; id == n.env.Self {
			n.onDrained(shard, m)
		} else {
			n.send(n.peer(id), shard, m)
		}
	}
}
