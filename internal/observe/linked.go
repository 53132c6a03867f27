package observe

import (
	"context"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// askThirdFor is short enough for a probe, whose answer is yes without the third node's.
const askThirdFor = 500 * time.Millisecond

// linkedOnlyByThird reports whether a replica here does not hear a peer which the group's third
// replica hears. That one must not stop, and a disruption budget can be told so only by another
// node's being unready. One end of the broken link is enough, and so the other stays in service.
func (o *Observer) linkedOnlyByThird(ctx context.Context, status *node.Status) bool {
	ctx, cancel := context.WithTimeout(ctx, askThirdFor)
	defer cancel()
	self, asked := o.source.ID, map[topology.NodeID]bool{}
	for _, held := range status.Replicas {
		if held.Peers != 1 || held.Unheard == 0 {
			continue
		}
		m := o.source.Map()
		var unheard, third topology.NodeID
		for i, place := range m.Group(self.Region(), held.Shard) {
			if held.Unheard&(1<<i) != 0 {
				unheard = place.Holder.Node
			} else if i != held.Replica {
				third = place.Holder.Node
			}
		}
		n, known := m.Node(third)
		if !known || unheard > self || asked[unheard] {
			continue
		}
		asked[unheard] = true
		theirs, err := o.source.Asker.Report(ctx, n.HTTPAddr)
		if err == nil && slices.ContainsFunc(theirs.Replicas, func(r node.ReplicaStatus) bool { return r.Shard == held.Shard && r.Peers == 2 }) {
			return true
		}
	}
	return false
}
