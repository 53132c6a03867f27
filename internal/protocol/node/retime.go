package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// An Expire reads its key, and then retimes the version that it found; see package
// mvcc. A copy that arrives late therefore touches no later value.

// longAgo is the expiry of a value that is ended at once, on any clock.
const longAgo stamp.Time = 1

// readForRetiming starts an Expire.
func (n *entry) readForRetiming(op *Op) {
	op.request.Versions = true
	if op.Plain {
		n.startRound(op, wire.Fresh)
	} else {
		n.startRound(op, wire.Read)
	}
}

// retimeIfRoom follows the read. The change repeats the value, and so is as large a write.
func (n *entry) retimeIfRoom(op *Op) {
	found := &op.Results[0]
	if bytes := len(found.Value) + found.Withheld; bytes > largeBytes {
		op.Transfer = bytes
	}
	if n.admitLarge(op) {
		n.startWrite(op, 0)
		return
	}
	op.deadline = max(op.deadline, op.since+n.writeWait(op))
	n.retimeAgain(op, errLargeWrites)
}

// retimeAgain holds an Expire, to begin again at the next tick. It lacks room, or else a
// replica lacks the value which was read, as that may still be in a commit record.
func (n *entry) retimeAgain(op *Op, why error) {
	op.Token.Saw(&op.past, op.now)
	op.started, op.heldFor = false, why
	op.parts, op.keys, op.order = op.parts[:0], op.keys[:0], op.order[:0]
}

// changesNothing reports whether an Expire whose read has ended need not write.
func (op *Op) changesNothing() bool {
	found := &op.Results[0]
	return !found.Found || found.Expires == 0 && op.TTL == 0 && op.Deadline == 0
}

func (n *entry) startRetime(op *Op, id stamp.Version) {
	expires := op.Deadline
	if op.TTL != 0 {
		expires = id.Time + op.TTL
	}
	if expires != 0 && expires <= id.Time {
		expires = longAgo
	}
	op.request.Step, op.request.Retiming = wire.RetimeStep, id
	op.request.Record = mvcc.Record{Version: op.Results[0].Version, Expires: expires}
	n.startRound(op, wire.Write)
}
