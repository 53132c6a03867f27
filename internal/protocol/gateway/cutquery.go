package gateway

import (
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
func (g *Gateway) queryCut(op *Op) {
	q, region := &g.cutQuery, g.env.Map.Regions[g.home]
	if region == nil {
		return
	}
	if g.env.Mono-q.aggregatorsAt >= queryAggregatorsEvery {
		q.aggregatorsAt = g.env.Mono
		for _, aggregator := range g.env.Map.Group(g.home, 0) {
			g.network.AskForCut(aggregator.Holder.Node)
		}
	}
	if g.env.Mono-op.since > g.env.Tuning.Stream && g.env.Mono-q.everyoneAt >= queryEveryoneEvery {
		q.everyoneAt = g.env.Mono
		for i := range region.Nodes {
			g.network.AskForCut(region.Nodes[i].ID)
		}
	}
}

// BeginArrived tries again to begin the Ops that are held, if the floor has reached a past that one waits for.
func (g *Gateway) BeginArrived() {
	if !g.takeArrivals() {
		return
	}
	for _, op := range g.ops {
		if op != nil && !op.started {
			g.begin(op)
		}
	}
}
