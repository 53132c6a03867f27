package node

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// asksForLeap reports whether a refusal of a token must wait until a neighbour has told its time, and
// asks for that. The token is near this node's wall clock, so either that is wrong and the token is
// bad, or cluster time has leapt there and the news is on its way.
func (n *admission) asksForLeap(op *Op, refusal error) bool {
	at := op.Token.Now
	if refusal == nil || errors.Is(refusal, errForeign) || at-n.env.Now <= replica.MaxLead || !n.clock.MayLeapTo(at) || n.answeredSince >= op.since {
		return false
	}
	for _, p := range n.neighbours[:n.near] {
		if p.pingedAt < op.since && n.env.Mono-p.pingedAt >= n.env.Tuning.Heartbeat {
			n.ping(p)
		}
	}
	return true
}
