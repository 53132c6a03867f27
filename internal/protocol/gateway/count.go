package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Replicas count values, and know nothing of those that are only in commit records. So a
// Count first asks for the latest record that is open, and waits until none as old is.
// Later ones are of writes that were not acknowledged before it began.

// countPatience lets a finisher take over from a gateway that has died.
const countPatience = 8 * FinishEvery

var errUnfinished = fmt.Errorf("%w an atomic write has yet to reach all its keys", ErrTryAgain)

type count struct {
	basic
	// latest covers the open records that the round has found.
	latest stamp.Time
	// toPage has, for each shard that must be counted in pages, the position of its next.
	toPage map[keyspace.Shard]uint64
}

func (c *count) start(g *Gateway) {
	c.toPage = map[keyspace.Shard]uint64{}
	if g.everyShard(c.Op); g.plan(c.Op, nil) {
		c.ask(g, stamp.Never)
	}
}

// ask asks for the open records up to a time, or with zero for the keys.
func (c *count) ask(g *Gateway, upTo stamp.Time) {
	c.Cursor, c.latest, c.request.OpenUpTo = 0, 0, upTo
	c.deadline = max(c.deadline, g.env.Mono+g.readWait(c.Op))
	g.startRound(c.Op, wire.Count)
}

func (c *count) describe(p *part) *wire.Request {
	c.request.Position = c.toPage[p.shard]
	return &c.request
}

func (c *count) absorb(_ *Gateway, p *part, m *wire.Reply) {
	c.Cursor, c.latest = c.Cursor+m.Count, max(c.latest, m.Safe)
	switch {
	case m.Position == 0:
		delete(c.toPage, p.shard)
	case c.request.Paged:
		c.toPage[p.shard] = m.Position
	default:
		c.toPage[p.shard] = 0
	}
}

// askForPages asks each shard that has one left for its next page.
func (c *count) askForPages(g *Gateway) {
	c.parts = slices.DeleteFunc(c.parts, func(p part) bool {
		_, left := c.toPage[p.shard]
		return !left
	})
	c.Token.Saw(&c.past, c.now)
	c.request.Paged, c.deadline = true, max(c.deadline, g.env.Mono+g.readWait(c.Op))
	g.startRound(c.Op, wire.Count)
}

func (c *count) next(g *Gateway) {
	switch upTo := c.request.OpenUpTo; {
	case upTo == 0 && len(c.toPage) > 0:
		c.askForPages(g)
	case upTo == 0:
		c.Token.Saw(&c.past, c.now)
		g.finish(c.Op, nil)
	case c.latest == 0:
		c.ask(g, 0)
	case g.env.Mono-c.since > countPatience:
		g.refuse(c.Op, errUnfinished)
	default:
		if upTo == stamp.Never {
			upTo = c.latest
		}
		queued := len(g.ready)
		c.ask(g, upTo)
		g.ready = g.ready[:queued] // it is sent at the next tick
	}
}
