package gateway

// outbid is the first round of several plain writes together.
type outbid struct{ dated }

func (c *outbid) start(g *Gateway) {
	if g.plan(c.Op, nil) {
		c.peekBlind(g)
	}
}

func (c *outbid) next(g *Gateway) {
	if g.judgeLate(&c.dated) != goOn {
		g.refuse(c.Op, errOvertaken)
		return
	}
	top := min(c.top, g.ceiling(&c.dated))
	c.Token.Now, c.Beats = max(c.Token.Now, top), max(c.Beats, top)
	g.finish(c.Op, nil)
}
