package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A message's write may lie below one in its session's past, and any write with an ID below
// a plain one just ahead of it on its connection. An acknowledgement would then promise a value
// that will never be read. So such a write first reads its keys' versions, and only a committed
// write of those keys counts against it.

var errSuperseded = fmt.Errorf("%w a key has a write from after the message was sent; no value was changed now, though an earlier delivery may have", ErrStale)

var errOvertaken = fmt.Errorf("%w a key was written while this write waited; nothing was written", ErrTryAgain)

// overtaken reports whether the first round of a plain write has found one that was made while
// it waited. That may be its own client's, which has given up on it.
func (n *entry) overtaken(op *Op) bool {
	came, toClock := op.since+op.Waited, n.env.Now-n.env.Mono
	if op.Queued != 0 && slices.ContainsFunc(op.Results, func(r Result) bool { return op.anothersSince(&r, came-op.Queued+toClock) }) {
		return true
	}
	if op.Queued != 0 && op.retimedSince(came-op.Queued+toClock, nil) {
		return true
	}
	return op.Gap.Ago != 0 && slices.ContainsFunc(op.Results, func(r Result) bool {
		return r.Version.Time > max(op.Gap.After, n.pauses.before(came-op.Gap.Ago)+toClock) && r.Version.Time < op.Gap.Before && !op.owns(r.Version.Time)
	})
}

// guardedSince returns a time before all those from which another's write may count against the Op.
func (n *entry) guardedSince(op *Op) stamp.Time {
	came := op.since + op.Waited
	since := min(came-op.Queued, n.pauses.before(came-op.Gap.Ago), n.env.Mono-n.waited(op))
	return since + n.env.Now - n.env.Mono - leastPatience
}

// Overtaken reports whether a write was refused since its key was written while it waited.
func (op *Op) Overtaken() bool { return errors.Is(op.Err, errOvertaken) }

// anothersSince reports whether a key was written after a time, and not by the Op's connection.
func (op *Op) anothersSince(r *Result, since stamp.Time) bool {
	return r.Version.Time > max(op.Follows, since) && (r.madeBy == 0 || r.madeBy > since) && !op.owns(r.Version.Time)
}

// retimedSince is anothersSince for a change of TTL, which keeps its value's version. A delete
// undoes none: the key is gone in either order. Excused, unless nil, tells which do not count.
func (op *Op) retimedSince(since stamp.Time, excused func(stamp.Version) bool) bool {
	return op.Kind != Del && slices.ContainsFunc(op.Results, func(r Result) bool {
		return op.anothersSince(&Result{Version: r.retimed}, since) && (excused == nil || !excused(r.retimed))
	})
}

// standing is how a write compares with what its keys hold. That of several is the highest.
type standing uint8

const (
	// repeated says that this write was made, or a later step of its message.
	repeated standing = iota
	// open says that it wins, or loses to a concurrent write.
	open
	superseded
)

// readsVersions reports whether a write begins with such a read.
func (op *Op) readsVersions() bool {
	return op.FixedVersion || op.ID.Time != 0 && op.Kind != Fill && op.version.Time <= op.Follows
}

func (n *entry) readVersions(op *Op) {
	req := &op.request
	req.Versions, req.Against, req.MaxValue = true, op.version, 1
	req.OfMessage = op.FixedVersion
	n.startRound(op, wire.Fresh)
}

// standing judges the write by the version that one of its keys has.
func (op *Op) standing(found stamp.Version) standing {
	own := op.version
	made := found == own || mvcc.OfLaterStep(found, own)
	known := op.sentNow >= own.Time
	switch {
	case found.Less(own):
		return open
	case !op.FixedVersion:
		if found != own && found.Time <= op.Follows {
			return superseded
		}
		return open
	case made:
		return repeated
	case found.Time > own.Time && !known:
		return open
	}
	return superseded // or by a write of the same time, which a hash has put first
}

// settleByVersions reports whether what the read found has ended the Op.
func (n *entry) settleByVersions(op *Op) (ended bool) {
	worst := repeated
	for i := range op.Results {
		worst = max(worst, op.standing(op.Results[i].Version))
	}
	if worst == open {
		return false
	}
	op.Token.Saw(&op.past, op.now)
	switch {
	case worst == repeated: // another copy would count as a new write against later fills
		n.finish(op, nil)
	case !op.FixedVersion:
		n.finish(op, n.badID("ID is older than a plain write ahead of it on this connection"))
	case op.Kind == Del || op.Revision != 0:
		// It still tells that the row has changed. It is logged behind the write that beats it.
		op.verdict = errSuperseded
		return false
	default:
		n.finish(op, errSuperseded)
	}
	return true
}
