package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// cutQuery asks other nodes for the regional cut, for writes that are held for it.
// A session may have read at a node whose cut is a few milliseconds newer than this
// one's, and asking takes a round trip where waiting takes a stream's interval.
type cutQuery struct {
	// aggregatorsAt and everyoneAt are when those were last asked.
	aggregatorsAt, everyoneAt stamp.Time
}

// queryCut asks the aggregators, or the whole region once they have failed op.
func (n *regionalCut) queryCut(op *Op) {
	q, region := &n.cutQuery, n.env.Map.Regions[n.home]
	if region == nil {
		return
	}
	if n.env.Mono-q.aggregatorsAt >= queryAggregatorsEvery {
		q.aggregatorsAt = n.env.Mono
		for _, aggregator := range n.env.Map.Group(n.home, 0) {
			n.sendCut(aggregator.Holder.Node, true)
		}
	}
	if n.env.Mono-op.since > n.env.Tuning.Stream && n.env.Mono-q.everyoneAt >= queryEveryoneEvery {
		q.everyoneAt = n.env.Mono
		for i := range region.Nodes {
			n.sendCut(region.Nodes[i].ID, true)
		}
	}
}

func (n *regionalCut) sendCut(to topology.NodeID, query bool) {
	if to != 0 && to != n.env.Self {
		n.send(n.peer(to), 0, &wire.Cut{Cut: n.env.Cut, Hold: n.env.Hold.At, Query: query})
	}
}

func (n *regionalCut) onCut(from topology.NodeID, m *wire.Cut) {
	if from.Region() != n.home {
		n.hearAbroad(from.Region(), m)
		return
	}
	if m.Query && (!m.Cut.Covers(&n.env.Cut) || !m.Hold.Covers(&n.env.Hold.At)) {
		n.sendCut(from, false)
	}
	if m.HearsAll && n.aggregator != nil {
		n.aggregator.HeardElsewhere()
	}
	n.env.Cut.Merge(&m.Cut)
	n.hearHold(m)
}

// beginHeld tries again to begin the Ops that have not.
func (n *entry) beginHeld() {
	for _, op := range n.ops {
		if op != nil && !op.started {
			n.begin(op)
		}
	}
}
