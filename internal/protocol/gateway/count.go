package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Replicas count values, and know nothing of those that are only in commit records. So a
// Count first asks for the latest record that is open, and waits until none as old is.
// Later ones are of writes that were not acknowledged before it began.

// countPatience lets a finisher take over from a gateway that has died.
const countPatience = 8 * FinishEvery

var errUnfinished = fmt.Errorf("%w an atomic write has yet to reach all its keys", ErrTryAgain)

func (g *Gateway) startCount(op *Op) { g.askCount(op, stamp.Never) }

// askCount asks for the open records up to a time, or with zero for the keys.
func (g *Gateway) askCount(op *Op, upTo stamp.Time) {
	op.Cursor, op.top, op.request.Cursor = 0, 0, uint64(upTo)
	op.deadline = max(op.deadline, g.env.Mono+g.readWait(op))
	g.startRound(op, wire.Count)
}

func (g *Gateway) endCountRound(op *Op) {
	switch upTo := stamp.Time(op.request.Cursor); {
	case upTo == 0:
		g.endRead(op)
	case op.top == 0:
		g.askCount(op, 0)
	case g.env.Mono-op.since > countPatience:
		g.refuse(op, errUnfinished)
	default:
		if upTo == stamp.Never {
			upTo = op.top
		}
		queued := len(g.ready)
		g.askCount(op, upTo)
		g.ready = g.ready[:queued] // it is sent at the next tick
	}
}
