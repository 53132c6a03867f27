package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// notice is the feed's read of keys that may have changed. It is a new session's snapshot, at a
// given view or a later one. It finds their versions, and none of their values.
type notice struct {
	get
	least stamp.Vector
}

// Notice starts such a read of an Op's Keys.
func (g *Gateway) Notice(op *Op, least *stamp.Vector) {
	op.Kind, op.MaxValue = noticing, 1
	if op.Err = g.Admit(&op.Token); op.Err != nil {
		op.Done(op)
		return
	}
	c := g.inBackground(op).(*notice)
	c.least = *least
	c.start(g)
}

func (c *notice) start(g *Gateway) {
	if g.plan(c.Op, nil) {
		c.request.Read.Versions = true
		c.request.Cut.Merge(&c.least)
		g.startSnapshot(&c.look)
	}
}

// TokenAt returns the token of a session that may have read anything at a view of this region.
func (g *Gateway) TokenAt(view stamp.Vector) token.Token {
	t := g.tokenOf(view)
	t.Visited, t.Values = 1<<g.home, g.knowsOfValues()
	return t
}

// ShardOf returns the shard that holds a key.
func (g *Gateway) ShardOf(key []byte) keyspace.Shard { return g.shardOf(key) }

// RegionsShards returns the shards of this region that may have keys, in order.
func (g *Gateway) RegionsShards() (shards []keyspace.Shard) {
	for shard := range g.shardsInUse {
		if g.env.Map.SetOf(shard).Has(g.home) {
			shards = append(shards, shard)
		}
	}
	return shards
}
