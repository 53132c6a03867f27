package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// retain renews the retention lease of every shard. The writes depend on nothing, and
// the session takes nothing from them.
type retain struct{ basic }

func (c *retain) start(g *Gateway) {
	op := c.Op
	op.keys = append(op.keys, keyspace.RetainKey)
	for shard := range g.shardsInUse {
		op.parts = append(op.parts, part{shard: shard, end: 1})
	}
	op.request = wire.Request{Era: g.env.Era, Now: g.env.Now, Write: wire.WriteArgs{Record: mvcc.Record{Version: stamp.Version{Time: g.env.Now}}}}
	op.deadline = max(op.deadline, g.env.Mono+g.writeWait(op))
	g.startRound(op, wire.Write)
}

func (c *retain) next(g *Gateway) { g.finish(c.Op, nil) }
