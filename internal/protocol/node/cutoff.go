package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// CutOff reports whether the node has lately heard from no other zone of its
// region. Two replicas in different zones stand behind every answer, so it has none.
func (n *routing) CutOff() bool { return n.cutOffFor(cutOffAfter) }

func (n *routing) cutOffFor(span stamp.Time) bool {
	region := n.env.Map.Regions[n.home]
	if region == nil || n.env.Mono-n.pauses.endedAt < span {
		return false
	}
	self, _ := n.env.Map.Node(n.env.Self)
	for i := range region.Nodes {
		other := &region.Nodes[i]
		if p := n.peers[other.ID]; p != nil && other.Zone != self.Zone && n.env.Mono-p.heardAt < span {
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
		if op.forCommits(&p) {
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
