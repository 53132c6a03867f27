package gateway

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
)

// asksForLeap reports whether a refusal of a token must wait until a neighbour has ruled a leap out, and
// asks for that. The token is near this node's wall clock, so either that is wrong and the token is
// bad, or cluster time has leapt there and the news is on its way.
func (g *Gateway) asksForLeap(op *Op, refusal error) bool {
	at := op.Token.Now
	if refusal == nil || errors.Is(refusal, errForeign) || at-g.env.Now <= nodeview.MaxLead || !g.clock.MayLeapTo(at) || g.unleaptSince >= op.since {
		return false
	}
	g.network.AskTheTime(op.since)
	return true
}
