package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// hedging decides when a part that has no answer goes to another replica too.
type hedging struct {
	// hedges is the budget for asking a second replica when the first is merely slow.
	hedges int
	// debt is how far hedges of any kind have outrun their share of requests.
	debt int
	// suspects are the nodes that are silent.
	suspects []*peer
}

const (
	// One request in hedgeCost may be hedged, in bursts of maxHedges.
	hedgeCost = 10
	maxHedges = 256
	// hedgeAfter and hedgeRounds are the least that a replica which is heard from
	// gets to answer.
	hedgeAfter  = 8 * ms
	hedgeRounds = 8
	// rescueAfter is when a request is hedged whatever the budget, while there
	// is still time for another replica to answer. A node that is heard may not hear.
	rescueAfter = 40 * ms
	// keyMicros is the most that a replica takes over one key of a read.
	keyMicros = 4
	// stormHedges is more than one failure brings. A debt of so many shows overload,
	// in which every replica is slow and often silent, and copies only add to it.
	stormHedges = 2048
)

func (n *Node) earnHedge() {
	n.hedges, n.debt = min(n.hedges+1, maxHedges*hedgeCost), max(n.debt-1, 0)
}

func (n *Node) tickSuspects() {
	suspects := n.suspects[:0]
	for _, p := range n.suspects {
		if p.silent {
			if suspects = append(suspects, p); n.env.Mono-p.pingedAt > shunFor {
				n.ping(p)
			}
		}
	}
	n.suspects = suspects
}

// overdue reports whether a part should be sent to another replica.
func (n *Node) overdue(op *Op, p *part) bool {
	if p.to == nil {
		return n.mayAskAgain(op, p)
	}
	age := n.env.Mono - max(p.sentAt, p.heldTill) - op.transferTime() - stamp.Time(len(op.keys)*keyMicros)
	if op.request.Leases() && age < rescueAfter { // another replica would grant a second lease
		return false
	}
	if age < max(n.patience(p.to), n.trips.usual()) || !n.hasUntried(p) || !n.worthACopy(op, p, age) {
		return false
	}
	n.env.Counters.Hedges++
	n.debt = min(n.debt+hedgeCost, 2*stormHedges*hedgeCost)
	return true
}

func (n *Node) hasUntried(p *part) bool {
	next, _ := n.choose(p.shard, p.tried)
	return next != nil
}

// mayAskAgain is for a part that waits on nobody. Once every replica has been
// asked it starts over, since one that refused may serve by now.
func (n *Node) mayAskAgain(op *Op, p *part) bool {
	if n.hasUntried(p) {
		return true
	}
	if n.env.Mono-p.sentAt < hedgeAfter {
		return false
	}
	p.tried = 0
	n.large.release(op) // or a group that is down would hold up writes to the others
	return true
}

// worthACopy is the rule for hedges. A silent replica is left at once. A slow one
// is left early if the budget has room, and otherwise late, unless the delay is
// this node's own or a copy would meet it too. In a storm, a replica is left only
// if it has long answered nothing.
func (n *Node) worthACopy(op *Op, p *part, age stamp.Time) bool {
	switch to := p.to; {
	case n.debt >= stormHedges*hedgeCost && (age < rescueAfter || to.answeredAt > p.sentAt):
		return false
	case to != n.self && (to.silent || to.heardAt <= p.sentAt):
		n.suspect(to)
		return true
	case n.strained() || n.waitsForPeers(op, p):
		return false
	case age >= hedgeAfter+hedgeRounds*n.flushGap && n.hedges >= hedgeCost:
		n.hedges -= hedgeCost
		return true
	}
	return age >= rescueAfter
}

func (n *Node) suspect(p *peer) {
	if !p.silent {
		p.silent, n.suspects = true, append(n.suspects, p)
	}
}

// waitsForPeers reports whether the node's own replica has the write, and waits for
// the very peers that a copy would go to. It does unless the node has lately heard
// from them and the replica has not.
func (n *Node) waitsForPeers(op *Op, p *part) bool {
	replica := n.replicaOf[p.shard]
	if p.to != n.self || op.request.Verb != wire.Write || replica == nil {
		return false
	}
	var heardAt stamp.Time
	for _, other := range n.routes[p.shard] {
		heardAt = max(heardAt, other.heardAt)
	}
	return replica.HeardSince(heardAt - rescueAfter/2)
}
