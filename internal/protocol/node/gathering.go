package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// gathering is an aggregator's poll of its region, which asks one replica of each shard for its
// tally. It has one under way at a time, and answers with it only those who had asked before it
// began. So a region's work has a bound, however many Syncs there are.
type gathering struct {
	op     *Op
	askers []replica.Asker
	done   bool
	// scopes is the table by which its shards were chosen.
	scopes *topology.Scopes
	// notBefore is when the next may begin.
	notBefore stamp.Time
}

// An aggregator asks for one tally in each tallyEvery, or polls once a heartbeat if that is sooner,
// so that it has time for its other work. After a rest, it may use the share of the last tallyBurst at once.
const tallyEvery, tallyBurst stamp.Time = 40, 20 * ms

// gather answers those whose poll has ended, and begins one for those who have asked since.
func (n *entry) gather() {
	g := &n.gathering
	if g.done {
		// A newer table, which comes ahead of its holder's tally, may have more shards.
		// And the reply names this node's latest restart, which must be that of its times.
		whole := g.op.Err == nil && g.scopes == n.env.Scopes && g.op.Token.Restart <= n.env.Restart
		for _, asker := range g.askers {
			reply := wire.Reply{ID: asker.ID, Outcome: wire.Undecided}
			if whole {
				reply = wire.Reply{ID: asker.ID, Past: g.op.past, Now: g.op.now, Cursor: uint64(g.op.era), WaitedMicros: uint64(n.env.Mono - asker.Since)}
			}
			n.env.Out.Reply(asker.Node, &reply)
		}
		*g = gathering{notBefore: g.notBefore}
	}
	if g.op != nil || len(n.env.Askers) == 0 || n.env.Mono < g.notBefore {
		return
	}
	g.op = &Op{Kind: tallying, Done: func(*Op) { g.done = true }}
	g.scopes, g.askers, n.env.Askers = n.env.Scopes, n.env.Askers, nil
	for shard := range n.shardsInUse {
		if n.env.Map.SetOf(shard).Has(n.home) {
			g.op.parts = append(g.op.parts, part{shard: shard})
		}
	}
	g.notBefore = max(g.notBefore, n.env.Mono-tallyBurst) + min(tallyEvery*stamp.Time(len(g.op.parts)), n.env.Tuning.Heartbeat)
	n.env.Counters.Polls++
	n.startInBackground(g.op)
	g.op.deadline, g.op.request.Era = n.env.Mono+n.readWait(g.op), n.env.Era
	n.startRound(g.op, wire.Tally)
}
