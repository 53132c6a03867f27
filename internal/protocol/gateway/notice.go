package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// notice is the feed's read of keys that may have changed. It is a new session's snapshot, at a
// given view or a later one. It finds their versions, and only messages' values.
type notice struct {
	get
	least stamp.Vector
}

// Notice starts such a read of an Op's Keys, which are all messages' or none.
func (g *Gateway) Notice(op *Op, least *stamp.Vector) {
	if op.Kind, op.MaxValue = noticing, 1; keyspace.IsMessage(op.Keys[0]) {
		op.MaxValue = keyspace.MaxMessageBytes
	}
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

// ShowEverywhere reports whether every plain read in the region shows a view's writes of other regions.
// If not, it has a poll announce them, unless one is under way; see handover.go.
func (g *Gateway) ShowEverywhere(view stamp.Vector) bool {
	h := &g.handovers
	g.env.Clamp(&view)
	if view[g.home] = 0; h.shown.Covers(&view) {
		return true
	}
	if _, awaits := g.env.Awaits(&view, g.local.Horizon); !awaits && (h.forFeed == nil || h.forFeed.ended) {
		h.forFeed = h.nextPoll()
		h.forFeed.announces.Merge(&view)
		h.forFeed.announces.Merge(new(g.env.Floor()))
	}
	return false
}

// ShownEverywhere returns the view that ShowEverywhere is sure of.
func (g *Gateway) ShownEverywhere() stamp.Vector { return g.handovers.shown }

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
