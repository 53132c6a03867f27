package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// maxDropped bounds what made-up tokens can add to a request.
const maxDropped = 32

var errManyRestarts = fmt.Errorf("%w the joined tokens are from over %d restarts", ErrBadToken, maxDropped)

// SetDropped has replicas judge the tokens that the Op's own, their merge, does not speak for;
// see token.Dropped. As in any merge, the latest times under each restart stand for the rest.
func (op *Op) SetDropped(parts []token.Token) error {
	var restarts []stamp.Time
	op.dropped = nil
	add := func(restart stamp.Time, times stamp.Vector) {
		at := slices.Index(restarts, restart)
		switch {
		case at >= 0:
			op.dropped[at].Merge(&times)
		case times.Max() != 0:
			restarts, op.dropped = append(restarts, restart), append(op.dropped, times)
		}
	}
	for i := range parts {
		add(parts[i].Restart, parts[i].Past())
		if add(parts[i].Previous, parts[i].Before); len(restarts) > maxDropped {
			return errManyRestarts
		}
	}
	return nil
}

// judgeDropped reports whether a command without keys has begun a round for those tokens. Only a
// replica can judge them, and any will do.
func (g *Gateway) judgeDropped(op *Op) bool {
	if op.dropped == nil {
		return false
	}
	g.requestFor(&op.Token, nil, &op.request)
	op.request.Dropped, op.parts = op.dropped, append(op.parts, part{})
	g.startRound(op, wire.Peek)
	return true
}

// forgetDropped follows that round.
func (op *Op) forgetDropped() {
	op.dropped, op.request.Dropped, op.parts, op.answeredIn = nil, nil, op.parts[:0], 0
}
