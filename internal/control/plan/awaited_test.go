package plan

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

func TestAnAwaitedReplicaMovesOnlyOnceItsNodeIsDrained(t *testing.T) {
	w := newWorld(t, 4, 3, 4)
	w.nodes[0].Health = Dead
	w.nodes[1].Awaited = map[keyspace.Shard][]topology.NodeID{2: {w.nodes[0].ID}}
	w.expect("moves", w.settle(), 3)
	w.nodes[0].Health = Alive
	w.expect("moves before its group has heard it", w.settle(), 0)
	w.nodes[0].Health, w.nodes[0].Draining = Dead, true
	w.expect("moves once it is drained", w.settle(), 1)
}

func TestTwoWholeReplicasThatMissEachOtherAreNotStricken(t *testing.T) {
	w := newWorld(t, 4, 3, 1)
	w.nodes[0].Health = Silent
	w.nodes[1].Alone = []keyspace.Shard{0}
	w.expect("stricken with one whole disk", len(Stricken(w.groups, Index(w.nodes))), 1)
	w.nodes[2].Alone = []keyspace.Shard{0}
	w.expect("stricken with two", len(Stricken(w.groups, Index(w.nodes))), 0)
	w.nodes[2].Health = Silent
	w.expect("stricken once one is silent", len(Stricken(w.groups, Index(w.nodes))), 1)
}
