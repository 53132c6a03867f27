package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How the entry server fixes the version of a write.

// startWrite fixes the version before any copy of the write is sent. That of a write with
// an ID depends only on what its client sent. Any other lies above floor.
func (n *entry) startWrite(op *Op, floor stamp.Time) {
	if n.pauses.overtook(op) {
		n.env.Counters.Refusals++
		n.finish(op, errPaused)
		return
	}
	version := stamp.Version{Time: max(op.ID.Time, op.sentNow+1), Rand: op.ID.Rand}
	if op.FixedVersion {
		version = op.ID
	}
	if op.ID == (stamp.Version{}) {
		version = n.chosenIDs.next(max(op.Token.Now+1, floor+1, n.env.Now))
	} else if err := n.checkAge("ID", op.ID.Time); err != nil {
		n.finish(op, err)
		return
	}
	if n.precedesUnheardEra(&op.Token, version.Time) {
		n.finish(op, n.badID("ID or ticket is too old"))
		return
	}
	if op.FixedVersion && op.superseded() {
		n.finish(op, errSuperseded)
		return
	}
	op.prepareToWrite()
	// Time spent held, or in a plain write's first round, is not the replicas' to lose.
	op.deadline = max(op.deadline, n.env.Mono+n.writeWait(op))
	switch op.Kind {
	case Atomic:
		n.startAtomic(op, version)
	case Expire:
		op.retiming = &retiming{id: version, target: op.Results[0]}
		n.startRetime(op)
	default:
		n.startSingle(op, version)
	}
}

// prepareToWrite leaves the rounds of reading behind.
func (op *Op) prepareToWrite() {
	op.forgetCommits()
	op.request.Cut = op.Token.Past()
}

func (n *entry) startSingle(op *Op, version stamp.Version) {
	change := Change{Value: op.Value, Packed: n.vetPacked(op, op.Keys[0], op.Value, op.packed), TTL: op.TTL, Delete: op.Kind == Del}
	record := change.Record(version)
	if record.Expires != 0 && record.Expires <= n.env.Now {
		n.finish(op, n.expiredID())
		return
	}
	mvcc.SetRevision(&record, op.Revision)
	op.request.Record = record
	n.startRound(op, wire.Write)
}

func (n *admission) expiredID() error {
	return n.badID("ID is so old that the write has already expired")
}

func (n *admission) checkAge(what string, at stamp.Time) error {
	switch {
	case at > n.env.Now+idLead:
		return n.badID(what + " is from the future")
	case at < n.env.Now-n.env.Tuning.Grace:
		return n.badID(what + " is too old")
	}
	return nil
}

func (n *admission) badID(reason string) error {
	return fmt.Errorf("%w the %s; server time %d", ErrBadID, reason, n.env.Now)
}
