package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Poll asks one replica of each of the region's shards for its tally; see barrier.go.
type Poll struct {
	op   Op
	done bool
	// scopes is the table by which its shards were chosen.
	scopes *topology.Scopes
}

// StartPoll begins one.
func (g *Gateway) StartPoll() *Poll {
	p := &Poll{scopes: g.env.Scopes}
	op := &p.op
	op.Kind, op.Done = tallying, func(*Op) { p.done = true }
	for shard := range g.shardsInUse {
		if g.env.Map.SetOf(shard).Has(g.home) {
			op.parts = append(op.parts, part{shard: shard})
		}
	}
	g.counts.Polls++
	g.startInBackground(op)
	op.deadline, op.request.Era = g.env.Mono+g.readWait(op), g.env.Era
	g.startRound(op, wire.Tally)
	return p
}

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
	return wire.Reply{Past: p.op.past, Now: p.op.now, Cursor: uint64(p.op.era)}
}
