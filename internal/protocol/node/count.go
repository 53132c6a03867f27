package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Replicas count values, and know nothing of those that are only in commit records. So a
// Count first asks for the latest record that is open, and waits until none as old is.
// Later ones are of writes that were not acknowledged before it began.

// countPatience lets a finisher take over from an entry server that has died.
const countPatience = 8 * finishEvery

var errUnfinished = fmt.Errorf("%w an atomic write has yet to reach all its keys", ErrTryAgain)

func (n *entry) startCount(op *Op) { n.askCount(op, stamp.Never) }

// askCount asks for the open records up to a time, or with zero for the keys.
func (n *entry) askCount(op *Op, upTo stamp.Time) {
	op.Cursor, op.top, op.request.Cursor = 0, 0, uint64(upTo)
	op.deadline = max(op.deadline, n.env.Mono+n.readWait(op))
	n.startRound(op, wire.Count)
}

func (n *entry) endCountRound(op *Op) {
	switch upTo := stamp.Time(op.request.Cursor); {
	case upTo == 0:
		n.endRead(op)
	case op.top == 0:
		n.askCount(op, 0)
	case n.env.Mono-op.since > countPatience:
		n.refuse(op, errUnfinished)
	default:
		if upTo == stamp.Never {
			upTo = op.top
		}
		queued := len(n.ready)
		n.askCount(op, upTo)
		n.ready = n.ready[:queued] // it is sent at the next tick
	}
}
