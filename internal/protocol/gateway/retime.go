package gateway

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// An Expire reads its key, and then retimes the version that it found; see package
// mvcc. It may have to read again, but its first read fixes its target, its ID and its
// deadline. So however late it is made, it touches no later value and undoes no later change.

// longAgo is the expiry of a value that is ended at once, on any clock.
const longAgo stamp.Time = 1

// retiming is what an Expire keeps from its first read.
type retiming struct {
	id     stamp.Version
	target Result
	// applied says that the target was only in a commit record, and has been sent to its key.
	applied bool
}

// readForRetiming starts an Expire.
func (g *Gateway) readForRetiming(op *Op) {
	op.request.Versions = true
	if op.unapplied != nil && !op.retiming.applied {
		op.request.MaxValue = 0
	}
	op.unapplied = nil
	if op.Plain {
		g.startRound(op, wire.Fresh)
	} else {
		g.startRound(op, wire.Read)
	}
}

// retimeFound follows the read.
func (g *Gateway) retimeFound(op *Op) {
	found := &op.Results[0]
	switch {
	case found.retained && op.retiming == nil:
		g.startWrite(op) // the value may be elsewhere, and must be deleted there
	case !found.Found, op.retiming == nil && found.Expires == 0 && op.TTL == 0 && op.Deadline == 0:
		g.finishRead(op)
	case op.retiming == nil:
		// The change repeats the value, and so is as large a write.
		if size := len(found.Value) + found.Withheld; size > largeBytes {
			op.Transfer = size
		}
		g.startWrite(op)
	case found.Version == op.retiming.target.Version:
		*found = op.retiming.target
		op.prepareToWrite()
		g.startRetime(op)
	default: // it counts as made just before the write that has replaced its target
		*found = op.retiming.target
		g.finishRead(op)
	}
}

// retimeAgain holds an Expire, to begin again at the next tick. It lacks room, or else a
// replica lacks the value which was read, as that may still be in a commit record.
func (g *Gateway) retimeAgain(op *Op, why error) {
	op.Token.Saw(&op.past, op.now)
	op.beginAgain(why)
}

func (g *Gateway) startRetime(op *Op) {
	if !g.admitLarge(op) {
		op.unapplied = nil
		g.retimeAgain(op, errLargeWrites)
		return
	}
	g.applyTarget(op)
	id, expires := op.retiming.id, op.Deadline
	if op.TTL != 0 {
		expires = id.Time + op.TTL
	}
	if expires != 0 && expires <= id.Time {
		expires = longAgo
	}
	op.request.Step, op.request.Retiming = wire.RetimeStep, id
	op.request.Record = mvcc.Record{Version: op.retiming.target.Version, Expires: expires}
	if !op.retiming.target.Found {
		op.request.Record = mvcc.Retimed(op.retiming.target.outline, id, 0)
	}
	g.startRound(op, wire.Write)
}

// applyTarget gives the key a value that is only in a commit record. The atomic write's
// gateway may be paused, and a finisher would come later than an Expire may wait.
func (g *Gateway) applyTarget(op *Op) {
	a := op.unapplied
	if a == nil || op.retiming.applied || a.changes[0].Withheld != 0 {
		return
	}
	change := &a.changes[0]
	change.Key, change.Value, op.retiming.applied = bytes.Clone(change.Key), bytes.Clone(change.Value), true
	g.apply(a, op.Token)
}
