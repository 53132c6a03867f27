package node

import (
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// cutShards are those that the regional cut waits for: the region's own that get writes
// from another. Package cut knows them by their places in a row.
type cutShards struct {
	sets []topology.RegionSet
	// places is what placesInCut last returned.
	places []keyspace.Shard
}

// chooseCutShards follows the table of scopes.
func (n *regionalCut) chooseCutShards() {
	sets := slices.DeleteFunc(n.env.Scopes.Founded(), func(set topology.RegionSet) bool {
		return !set.Has(n.home) || bits.OnesCount8(uint8(set)) == 1
	})
	if !slices.Equal(sets, n.sets) {
		n.sets, n.aggregator, n.cutDue = sets, nil, false
	}
	n.chooseHolds()
}

func (n *regionalCut) inCut(s *replica.Replica) bool { return slices.Contains(n.sets, s.Regions()) }

func (n *regionalCut) cutSize() int { return len(n.sets) * n.env.Map.Shards }

// placesInCut leaves out the shards that the sender counts and this node does not yet.
func (n *regionalCut) placesInCut(shards []keyspace.Shard) []keyspace.Shard {
	m := n.env.Map
	n.places = n.places[:0]
	for _, shard := range shards {
		if i := slices.Index(n.sets, m.SetOf(shard)); i >= 0 {
			n.places = append(n.places, keyspace.Shard(i*m.Shards)+m.ShardIn(topology.Everywhere, shard))
		}
	}
	return n.places
}
