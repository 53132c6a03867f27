package gateway

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Which replica is asked to decide. One that gets a call claims its shard, which holds up the last claimant's
// calls. So every node, in every region, ranks a shard's replicas alike, and is slow to pass one over.

const (
	// deciderSilence is how long a decider may say nothing before the next is asked.
	deciderSilence = 20 * ms
	// deciderSilences is how many times as long it may keep a call while it is heard from.
	deciderSilences = 3
)

// decides reports whether the Op's round is a decision.
func (op *Op) decides() bool {
	return op.request.Verb == wire.Write && op.request.Write.Step == wire.DecideStep
}

func (g *Gateway) deciderPatience(to *peer) stamp.Time { return max(g.patience(to), deciderSilence) }

// dispatchDecision is dispatch for a decision.
func (g *Gateway) dispatchDecision(op *Op, p *part, req *wire.Request) {
	if p.isFar() {
		g.dispatchFar(op, p, req)
		return
	}
	to, place := g.chooseDecider(op, p)
	if to == nil {
		to, place = g.choose(p.shard, p.tried)
	}
	if to != nil {
		req.Write.Decision.Until = g.givesUpAt(op)
		g.noteSent(op, p, to)
		g.ask(to, place, p, req)
	}
}

// firstDecider returns the index of the replica that is asked first.
func firstDecider(shard keyspace.Shard) int {
	const oddMixer = 0x9e3779b1
	return int(uint32(shard)*oddMixer>>16) % topology.Replicas
}

// chooseDecider is choose, or chooseFar, for a decision. It returns nil if none of the holders is sound.
func (g *Gateway) chooseDecider(op *Op, p *part) (best *peer, place int) {
	group := g.env.Map.Group(op.decidedIn, p.shard)
	for i := range topology.Replicas {
		id := group[(firstDecider(p.shard)+i)%topology.Replicas].Holder.Node
		if id == 0 {
			continue
		}
		to := g.peer(id)
		g.open(to)
		sound := to.up && (!to.silent || !p.isFar() && g.env.Mono-to.heardAt < g.deciderPatience(to))
		if to == g.self {
			sound = g.local.Serving(p.shard)
		}
		at := i
		if !p.isFar() {
			at = slices.Index(g.routes[p.shard], to)
		}
		if best == nil && sound && at >= 0 && p.tried&(1<<at) == 0 {
			best, place = to, at
		}
	}
	return best, place
}

// keepsDecider reports whether a part of that age stays with the replica of this region that has it.
func (g *Gateway) keepsDecider(op *Op, p *part, age stamp.Time) bool {
	to, patience := p.to, g.deciderPatience(p.to)
	if op.Kind == Del { // its first round has shown how slow the group is
		patience = max(patience, p.firstAt-op.since-op.Waited)
	}
	if to != g.self && g.env.Mono-to.heardAt >= patience && (age >= patience || to.silent) {
		g.suspect(to)
		return false
	}
	return age < deciderSilences*patience
}

// givesUpAt returns the cluster time up to which a new copy of a decision may run. The Op does
// not time out sooner, or that copy could undo what its client writes next.
func (g *Gateway) givesUpAt(op *Op) stamp.Time {
	if op.decides() {
		op.runsUntil = max(op.runsUntil, op.deadline+min(queueStages*g.Queueing(), maxQueueing))
	}
	return min(g.env.Now+op.runsUntil-g.env.Mono, cmp.Or(op.Due, stamp.Never))
}
