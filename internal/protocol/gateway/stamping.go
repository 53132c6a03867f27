package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// stamping dates a message just above its sender's token, which it first moves on. So the message
// lies above the sender's past, and below every write and message that has the new token in its past.
type stamping struct{ basic }

func (c *stamping) start(g *Gateway) {
	op, t := c.Op, &c.Token
	if g.judgeDropped(op) {
		return
	}
	t.Now = max(t.Now+1, g.env.Now)
	name := keyspace.Hash(fmt.Append(nil, g.chosenIDs.next(g.env.Now).Rand))
	op.Stamp = token.MessageStamp{Cluster: t.Cluster, Time: t.Now + 1, Name: name}
	g.finish(op, nil)
}

func (c *stamping) next(g *Gateway) {
	c.forgetDropped()
	c.start(g)
}
