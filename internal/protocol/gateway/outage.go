package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// outage is a circuit breaker for a group with no replica in touch. Calls that wait for
// one cost the node more than those that it serves, and hold up their connections. So
// once a call has waited in vain, and a ping too, a few trials go on asking and the rest
// are refused at once. Any answer ends the outage.
type outage struct {
	// until is when it lapses, unless another trial fails.
	until stamp.Time
	// trialAt is when the latest trials began.
	trialAt stamp.Time
	refusal error
}

// noteOutage takes a part that every replica has had its turn with. Unless a crowd
// waits, it must have run out of time, with no replica in touch still holding it.
func (g *Gateway) noteOutage(op *Op, p *part) {
	hopeful := g.env.Mono < op.deadline || p.to != nil && !p.to.silent
	if hopeful && g.waiting < crowdInVain || p.done || !p.exhausted || !g.lacksQuorum(*p) {
		return
	}
	g.noteRefuser(op, p)
	o := g.outages[p.shard]
	if o == nil {
		o = &outage{refusal: fmt.Errorf("%w no replica of shard %d is serving, on %s; nothing was done", ErrTryAgain, p.shard, g.holderNames(p.shard))}
		g.outages[p.shard] = o
	}
	o.until = g.env.Mono + outageLasts
	// A sound replica says nothing either, while it holds a read for its token.
	for _, to := range g.routes[p.shard] {
		if to.silent && to.pongDue == 0 {
			to.pongDue = g.env.Mono + g.patience(to) + g.env.Tuning.Heartbeat
			g.network.Ping(to.id)
		}
	}
}

func (g *Gateway) endOutage(shard keyspace.Shard) {
	if len(g.outages) > 0 {
		delete(g.outages, shard)
	}
}

// refuseForOutage returns an error if the Op needs a group that is out, and is no trial.
// It leaves only the parts of those groups unanswered.
func (g *Gateway) refuseForOutage(op *Op) (err error) {
	if len(g.outages) == 0 {
		return nil
	}
	for i := range op.parts {
		p := &op.parts[i]
		p.done = !g.isOut(*p)
		if !p.done {
			err = g.outages[p.shard].refusal
		}
	}
	return err
}

func (g *Gateway) isOut(p part) bool {
	o := g.outages[p.shard]
	switch {
	case o == nil:
		return false
	case !g.lasts(o, p):
		g.endOutage(p.shard)
		return false
	case !g.isCertain(p):
		return false
	case g.env.Mono-o.trialAt >= nodeview.ReadWait:
		o.trialAt = g.env.Mono
	}
	return !o.takesTrials(g.env.Mono)
}

func (g *Gateway) lasts(o *outage, p part) bool { return g.env.Mono < o.until && g.lacksQuorum(p) }

// isCertain reports whether a part's silent group has had its time to answer.
func (g *Gateway) isCertain(p part) bool {
	return !g.mayHaveQuorum(p) && (g.waiting >= crowdBehindBacklog || g.env.Mono >= g.busyTill(p))
}

// takesTrials reports whether the first trial could still be answered. Calls that come meanwhile are trials too.
func (o *outage) takesTrials(now stamp.Time) bool { return now-o.trialAt <= calmTrip }

// ticksBetweenLooks returns how often Tick looks at each Op that waits. Thousands may wait for
// a group that is down, and looking at them all would take most of a heartbeat.
func (g *Gateway) ticksBetweenLooks() int {
	if g.waiting < crowdInVain || len(g.outages) == 0 {
		return 1
	}
	return int(max(lookAtCrowdEvery/g.env.Tuning.Heartbeat, 1))
}

// lacksQuorum reports whether the node is in touch with under two replicas of a part's shard.
func (g *Gateway) lacksQuorum(p part) bool {
	return !p.isFar() && !g.hasQuorum(p, func(to *peer) bool { return !to.silent })
}

// mayHaveQuorum also counts the silent ones that have yet to leave a ping unanswered.
func (g *Gateway) mayHaveQuorum(p part) bool {
	return g.hasQuorum(p, func(to *peer) bool { return to.pongDue == 0 || g.env.Mono < to.pongDue })
}

func (g *Gateway) hasQuorum(p part, counts func(*peer) bool) bool {
	counted := 0
	for place, to := range g.routes[p.shard] {
		if (to == g.self || to.up && counts(to)) && (place < topology.Replicas || g.hasJoined(to, p.shard)) {
			counted++
		}
	}
	return counted >= 2
}

// hasJoined reports whether a newcomer to a group may be serving by now. One that still
// copies is in touch, but refuses every call, and is shunned for that.
func (g *Gateway) hasJoined(newcomer *peer, shard keyspace.Shard) bool {
	if newcomer == g.self {
		return g.local.Current(shard)
	}
	return g.env.Mono >= newcomer.shunnedUntil
}
