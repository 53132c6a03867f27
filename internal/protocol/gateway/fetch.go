package gateway

import "github.com/waypoint-cache/waypoint/internal/protocol/wire"

// fetch gets, in one round, the values that a read withheld.
type fetch struct{ look }

func (c *fetch) start(g *Gateway) {
	if g.plan(c.Op, nil) {
		g.startRound(c.Op, wire.Fetch)
	}
}

func (c *fetch) next(g *Gateway) {
	c.Token.Saw(&c.past, c.now)
	c.answer(g)
}
