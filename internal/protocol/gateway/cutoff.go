package gateway

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// CutOff reports whether the node has lately heard from no other zone of its
// region. Two replicas in different zones stand behind every answer, so it has none.
func (g *Gateway) CutOff() bool { return g.CutOffFor(cutOffAfter) }

// CutOffFor reports whether that has lasted so long.
func (g *Gateway) CutOffFor(span stamp.Time) bool {
	region := g.env.Map.Regions[g.home]
	if region == nil || g.env.Mono-g.pauses.endedAt < span {
		return false
	}
	self, _ := g.env.Map.Node(g.env.Self)
	for i := range region.Nodes {
		other := &region.Nodes[i]
		if p := g.peers[other.ID]; p != nil && other.Zone != self.Zone && g.env.Mono-p.heardAt < span {
			return false
		}
	}
	return true
}

// Unanswered reports, for each key of a read that ran out of time, whether its
// shard was among those that gave no answer.
func (op *Op) Unanswered() []bool {
	unanswered := make([]bool, len(op.Keys))
	for _, p := range op.parts {
		if p.forCommits || p.end > len(op.order) { // it asked for none of Keys
			continue
		}
		for _, place := range op.order[p.first:p.end] {
			unanswered[uint16(place)] = !p.done
		}
	}
	return unanswered
}

// MayHaveWritten reports whether an Op that was Refused may take effect all the same.
func (op *Op) MayHaveWritten() bool { return op.sentWrite }
