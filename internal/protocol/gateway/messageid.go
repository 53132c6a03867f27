package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A write whose ID is a queue message's has a fixed version, whatever its session has seen
// since. Its time is that of the message's stamp. Its Rand has, from the top:
//
//	some of the stamp's name
//	the step, which orders a message's writes
//	a gap, for the fills that follow a step
//	more of the name
//	a hash of the write, since two handlers may write different values

// MaxStep is the last step of a message.
const MaxStep = 999

const (
	stepAndGap = (1<<(mvcc.StepBits+1) - 1) << (mvcc.StepShift - 1)

	// The gap holds several fills, each above the last one's tombstone.
	_ uint64 = 1<<(mvcc.StepShift-1) - 4*mvcc.MaxFillStep
)

// SetStep gives a write the ID of a message's step.
func (op *Op) SetStep(m token.MessageStamp, step int) {
	op.ID, op.FixedVersion = stamp.Version{Time: m.Time, Rand: m.Name&^stepAndGap | uint64(step)<<mvcc.StepShift}, true
}

// messageVersion completes the ID of a message's write by what it writes.
func (w *write) messageVersion() stamp.Version {
	content := w.ID.Rand + keyspace.Hash(w.Value) + w.digest
	for _, field := range []uint64{uint64(w.Kind), uint64(w.TTL), uint64(w.Revision)} {
		content = (content + field) * 0x9e3779b97f4a7c15
		content ^= content >> 32
	}
	return stamp.Version{Time: w.ID.Time, Rand: w.ID.Rand&^mvcc.ContentMask | content&mvcc.ContentMask}
}

// awaitsClock reports whether a message's write must wait for the clock to pass its session's
// past. Its readers must be lifted above that, and since its version is lower, its stamp does so.
func (g *Gateway) awaitsClock(w *write) bool {
	return w.FixedVersion && w.sentNow > max(w.ID.Time, g.env.Present())
}

var errEarly = fmt.Errorf("%w the message's time is ahead of this server's clock; nothing was written", ErrTryAgain)

// isEarly reports whether a message's ID is from the near future. No client can correct
// that as it does its own, but the same ID will soon be good.
func (g *Gateway) isEarly(op *Op) bool {
	lead := op.ID.Time - g.env.Now
	return op.FixedVersion && lead > idLead && (lead <= farFuture || g.clock.MayLeapTo(op.ID.Time))
}
