package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Poll asks one replica of each of the region's shards for its tally; see barrier.go.
type Poll struct {
	op   Op
	done bool
	// scopes is the table by which its shards were chosen.
	scopes *topology.Scopes
	// era is the latest that it has met.
	era stamp.Time
}

// StartPoll begins one, which also announces a past to those shards.
func (g *Gateway) StartPoll(announced *stamp.Vector) *Poll {
	p := &Poll{scopes: g.env.Scopes}
	p.op.request.Announced = *announced
	p.op.Kind, p.op.Done = tallying, func(*Op) { p.done = true }
	c := g.inBackground(&p.op).(*polling)
	c.poll = p
	c.start(g)
	return p
}

type polling struct {
	basic
	poll *Poll
}

func (c *polling) start(g *Gateway) {
	g.counts.Polls++
	g.everyShard(c.Op)
	c.deadline, c.request.Era = g.env.Mono+g.readWait(c.Op), g.env.Era
	g.startRound(c.Op, wire.Tally)
}

func (c *polling) absorb(_ *Gateway, _ *part, m *wire.Reply) {
	c.poll.era = max(c.poll.era, m.Era)
}

func (c *polling) next(g *Gateway) { g.finish(c.Op, nil) }

// Done reports whether the poll has ended.
func (p *Poll) Done() bool { return p.done }

// Shards returns how many it asks.
func (p *Poll) Shards() int { return len(p.op.parts) }

// Tally returns the answer to a wire.Barrier, from a poll that is Done.
func (g *Gateway) Tally(p *Poll) wire.Reply {
	// A newer table, which comes ahead of its holder's tally, may have more shards.
	// And the reply names this node's latest restart, which must be that of its times.
	if p.op.Err != nil || p.scopes != g.env.Scopes || p.op.Token.Restart > g.env.Restart {
		return wire.Reply{Outcome: wire.Undecided}
	}
	return wire.Reply{Past: p.op.past, Now: p.op.now, Finding: wire.Finding{Era: p.era}}
}
