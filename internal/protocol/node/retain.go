package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// startRetain renews a retention lease of every shard: with a Lagging ticket, that for a
// standby's rows. The writes depend on nothing, and the session takes nothing from them.
func (n *entry) startRetain(op *Op) {
	key := replica.LeaseKey
	if op.Ticket.Lagging {
		key = replica.StandbyLeaseKey
	}
	op.keys = append(op.keys, key)
	for shard := range n.shardsInUse {
		op.parts = append(op.parts, part{shard: shard, end: 1})
	}
	op.request = wire.Request{Era: n.env.Era, Now: n.env.Now, Record: mvcc.Record{Version: stamp.Version{Time: n.env.Now}}}
	op.deadline = max(op.deadline, n.env.Mono+n.writeWait(op))
	n.startRound(op, wire.Write)
}
