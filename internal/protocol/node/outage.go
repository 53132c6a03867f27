package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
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
func (n *forwarding) noteOutage(op *Op, p *part) {
	hopeful := n.env.Mono < op.deadline || p.to != nil && !p.to.silent
	if hopeful && n.waiting < crowdInVain || p.done || !p.exhausted || !n.lacksQuorum(*p) {
		return
	}
	n.noteRefuser(op, p)
	o := n.outages[p.shard]
	if o == nil {
		o = &outage{refusal: fmt.Errorf("%w no replica of shard %d is serving, on %s; nothing was done", ErrTryAgain, p.shard, n.holderNames(p.shard))}
		n.outages[p.shard] = o
	}
	o.until = n.env.Mono + outageLasts
	// A sound replica says nothing either, while it holds a read for its token.
	for _, to := range n.routes[p.shard] {
		if to.silent && to.pongDue == 0 {
			to.pongDue = n.env.Mono + n.patience(to) + n.env.Tuning.Heartbeat
			n.ping(to)
		}
	}
}

func (n *forwarding) endOutage(shard keyspace.Shard) {
	if len(n.outages) > 0 {
		delete(n.outages, shard)
	}
}

// refuseForOutage returns an error if the Op needs a group that is out, and is no trial.
// It leaves only the parts of those groups unanswered.
func (n *forwarding) refuseForOutage(op *Op) (err error) {
	if len(n.outages) == 0 {
		return nil
	}
	for i := range op.parts {
		p := &op.parts[i]
		p.done = !n.isOut(*p)
		if !p.done {
			err = n.outages[p.shard].refusal
		}
	}
	return err
}

func (n *forwarding) isOut(p part) bool {
	o := n.outages[p.shard]
	switch {
	case o == nil:
		return false
	case n.env.Mono >= o.until || !n.lacksQuorum(p):
		n.endOutage(p.shard)
		return false
	case n.mayHaveQuorum(p), n.waiting < crowdBehindBacklog && n.env.Mono < n.busyTill(p):
		return false
	case n.env.Mono-o.trialAt >= replica.ReadWait:
		o.trialAt = n.env.Mono
	}
	// Calls that come while the first trial could still be answered are trials too.
	return n.env.Mono-o.trialAt > calmTrip
}

// lacksQuorum reports whether the node is in touch with under two replicas of a part's shard.
func (n *forwarding) lacksQuorum(p part) bool {
	return !p.isFar() && !n.hasQuorum(p, func(to *peer) bool { return !to.silent })
}

// mayHaveQuorum also counts the silent ones that have yet to leave a ping unanswered.
func (n *forwarding) mayHaveQuorum(p part) bool {
	return n.hasQuorum(p, func(to *peer) bool { return to.pongDue == 0 || n.env.Mono < to.pongDue })
}

func (n *forwarding) hasQuorum(p part, counts func(*peer) bool) bool {
	counted := 0
	for place, to := range n.routes[p.shard] {
		if (to == n.self || to.up && counts(to)) && (place < topology.Replicas || n.hasJoined(to, p.shard)) {
			counted++
		}
	}
	return counted >= 2
}

// hasJoined reports whether a newcomer to a group may be serving by now. One that still
// copies is in touch, but refuses every call, and is shunned for that.
func (n *forwarding) hasJoined(newcomer *peer, shard keyspace.Shard) bool {
	if newcomer == n.self {
		return n.replicaOf[shard] != nil && n.replicaOf[shard].Current()
	}
	return n.env.Mono >= newcomer.shunnedUntil
}
