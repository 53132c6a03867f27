package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// startRetain renews the retention lease of every shard. The writes depend on nothing, and
// the session takes nothing from them.
func (n *entry) startRetain(op *Op) {
	op.keys = append(op.keys, replica.LeaseKey)
	for shard := range n.shardsInUse {
		op.parts = append(op.parts, part{shard: shard, end: 1})
	}
	op.request = wire.Request{Era: n.env.Era, Now: n.env.Now, Record: mvcc.Record{Version: stamp.Version{Time: n.env.Now}}}
	op.deadline = max(op.deadline, n.env.Mono+n.writeWait(op))
	n.startRound(op, wire.Write)
}
