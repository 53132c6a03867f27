package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How the gateway fixes the version of a write.

// versionByID returns the version of a write with an ID, and zero for any other. It depends
// only on what the client sent.
func (op *Op) versionByID() stamp.Version {
	switch {
	case op.Kind == Fill || op.ID == stamp.Version{}:
		return stamp.Version{}
	case op.FixedVersion:
		return op.messageVersion()
	}
	version := stamp.Version{Time: max(op.ID.Time, op.sentNow+aboveToken), Rand: op.ID.Rand}
	if op.atomic != nil { // writes that were given one ID must not share a commit record
		version.Rand += keyspace.Hash(op.atomic.commit)
	}
	return version
}

// startWrite sends a write's first copy. One without an ID gets its version now.
func (g *Gateway) startWrite(op *Op) {
	if g.pauses.overtook(op) {
		g.counts.Refusals++
		g.finish(op, errPaused)
		return
	}
	version := op.version
	if op.ID == (stamp.Version{}) {
		g.chooseVersion(op)
		version, op.ttlFrom = op.version, max(op.version.Time, g.env.Now)
		op.sentNow = max(op.sentNow, min(op.Token.Now, g.env.Present()))
	} else if err := g.checkAge("ID", op.ID.Time); err != nil {
		g.finish(op, err)
		return
	} else if op.outlived(g.beforeWait(op)) {
		g.finish(op, g.expiredID())
		return
	}
	if g.precedesUnheardEra(&op.Token, version.Time) {
		g.finish(op, g.badID("ID or ticket is too old"))
		return
	}
	if op.readsVersions() && g.settleByVersions(op) {
		return
	}
	op.prepareToWrite()
	if op.sentNow > version.Time {
		op.request.Above = op.sentNow // see awaitsClock
	}
	// Time spent held, or in a plain write's first round, is not the replicas' to lose.
	op.deadline = max(op.deadline, g.env.Mono+g.writeWait(op))
	switch op.Kind {
	case Atomic:
		g.startAtomic(op, version)
	case Expire:
		op.retiming = &retiming{id: version, target: op.Results[0]}
		g.startRetime(op)
	default:
		g.startSingle(op, version)
	}
}

// prepareToWrite leaves the rounds of reading behind.
func (op *Op) prepareToWrite() {
	op.forgetCommits()
	op.request.Cut = op.Token.Past()
}

func (g *Gateway) startSingle(op *Op, version stamp.Version) {
	change := Change{Value: op.Value, Packed: g.vetPacked(op, op.Keys[0], op.Value, op.packed), TTL: op.TTL, Delete: op.Kind == Del}
	record := change.Record(version)
	if record.Expires != 0 {
		record.Expires -= op.ttlSpent(version)
		if record.Expires <= g.beforeWait(op) {
			g.finish(op, g.expiredID())
			return
		}
	}
	mvcc.SetRevision(&record, op.Revision)
	op.request.Record = record
	g.startRound(op, wire.Write)
}

// beforeWait returns the time by which a write's TTL is judged. Its wait for its past is no fault of its ID.
func (g *Gateway) beforeWait(op *Op) stamp.Time { return g.env.Now - op.TokenWait }

func (g *Gateway) expiredID() error {
	return g.badID("ID is so old that the write has already expired")
}

// outlived reports whether an atomic write that MustLive has a TTL which has ended.
func (op *Op) outlived(now stamp.Time) bool {
	return op.MustLive && op.ID.Time != 0 && slices.ContainsFunc(op.atomic.changes, func(ch Change) bool {
		return ch.TTL != 0 && op.ID.Time+ch.TTL <= now
	})
}

// ttlSpent returns how much of a TTL has passed by the write's version, since it counts from the ID.
// With none it counts from when the version was chosen, so this may be negative.
func (op *Op) ttlSpent(version stamp.Version) stamp.Time {
	return version.Time - cmp.Or(op.ID.Time, op.ttlFrom)
}

func (g *Gateway) checkAge(what string, at stamp.Time) error {
	switch {
	case at > g.env.Now+idLead:
		return g.badID(what + " is from the future")
	case at < g.env.Now-g.env.Tuning.Grace:
		return g.badID(what + " is too old")
	}
	return nil
}

func (g *Gateway) badID(reason string) error {
	return fmt.Errorf("%w the %s; server time %d", ErrBadID, reason, g.env.Now)
}

// precedesUnheardEra reports whether a version is older than the loss that began its
// session's era, of which this node has yet to hear. The loss may hide the write from its
// own session, and replicas are told only of eras that the node knows.
func (g *Gateway) precedesUnheardEra(t *token.Token, version stamp.Time) bool {
	return t.Era > g.env.Era && version < t.Era && t.Era <= g.env.Now
}
