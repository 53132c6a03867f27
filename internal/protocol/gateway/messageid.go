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

// aboveToken is how far an ordinary write's version lies above its token's time. The
// microsecond in between is for the message that was sent with that token.
const aboveToken = 2

// issueStamp dates a message just above its sender's token, which it first moves on. So the message
// lies above the sender's past, and below every write and message that has the new token in its past.
func (g *Gateway) issueStamp(op *Op) {
	t := &op.Token
	t.Now = max(t.Now+1, g.env.Now)
	name := keyspace.Hash(fmt.Append(nil, g.chosenIDs.next(g.env.Now).Rand))
	op.Stamp = token.MessageStamp{Cluster: t.Cluster, Time: t.Now + 1, Name: name}
	g.finish(op, nil)
}

// SetStep gives a write the ID of a message's step.
func (op *Op) SetStep(m token.MessageStamp, step int) {
	op.ID, op.FixedVersion = stamp.Version{Time: m.Time, Rand: m.Name&^stepAndGap | uint64(step)<<mvcc.StepShift}, true
}

// messageVersion completes the ID of a message's write by what it writes.
func (op *Op) messageVersion() stamp.Version {
	content := op.ID.Rand + keyspace.Hash(op.Value)
	if op.atomic != nil {
		content += keyspace.Hash(op.atomic.commit)
	}
	for _, field := range []uint64{uint64(op.Kind), uint64(op.TTL), uint64(op.Revision)} {
		content = (content + field) * 0x9e3779b97f4a7c15
		content ^= content >> 32
	}
	return stamp.Version{Time: op.ID.Time, Rand: op.ID.Rand&^mvcc.ContentMask | content&mvcc.ContentMask}
}

// awaitsClock reports whether a message's write must wait for the clock to pass its session's
// past. Its readers must be lifted above that, and since its version is lower, its stamp does so.
func (g *Gateway) awaitsClock(op *Op) bool {
	return op.FixedVersion && op.sentNow > max(op.ID.Time, g.env.Present())
}

var errEarly = fmt.Errorf("%w the message's time is ahead of this server's clock; nothing was written", ErrTryAgain)

// isEarly reports whether a message's ID is from the near future. No client can correct
// that as it does its own, but the same ID will soon be good.
func (g *Gateway) isEarly(op *Op) bool {
	lead := op.ID.Time - g.env.Now
	return op.FixedVersion && lead > idLead && (lead <= farFuture || g.clock.MayLeapTo(op.ID.Time))
}
