package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Versions do not put decisions and blind writes in order, since a result's lies below every write that
// it has missed. So a decision first learns of the writes that the group has acknowledged. And a write
// that counts as made earlier, being a message's or having an old ID, is refused if it would erase a later result.
// One with an ID counts as made when its client is last known to have wanted it; see gateway/resend.go.

// givenUpAfter is the least time after which a write's client may have given up, and gone on to a decision.
// A younger write counts as made when it is logged.
const givenUpAfter = nodeview.ReadWait

// writeInOrder lets a write go on, once the replica knows what must come before it.
func (s *writes) writeInOrder(from topology.NodeID, req *wire.Request) {
	if record := &req.Write.Record; record.Flags == mvcc.Dead { // it follows the results that are here, whatever the clocks say
		record.Expires = max(record.Expires, s.crossings.Latest())
	}
	_, backdated := s.backdated(from, req)
	unsure := req.Write.Step == wire.DecideStep && !req.Write.Decision.Fresh || backdated && s.mayLackResults()
	switch {
	case !unsure || !s.current:
		s.writeUnlessOutdated(from, req, backdated)
	case len(s.unreported) >= maxWaiters:
		s.refuse(from, req.ID, wire.Behind)
	default:
		w := s.copyWrite(from, req)
		reported, _ := s.journal.reportable()
		w.fresh, w.firm, s.unreported = s.group.askFresh(), min(s.acks.lastOfMessage, reported), append(s.unreported, w)
	}
}

// markedAt returns when an atomic write's delete counts as logged, or zero if that is now.
func (s *writes) markedAt(req *wire.Request, e *mvcc.Entry) stamp.Time {
	if req.Write.Step != wire.ApplyStep || mvcc.KindOf(&e.Record) != mvcc.Delete {
		return 0
	}
	home := s.env.Scopes.HomeOf(e.Key, s.env.Map).Region
	if home == s.home && s.crossings.Latest() == 0 { // no result is to overrule it
		return 0
	}
	return s.store.FirstMarked(keyspace.Hash(e.Key), e.Key, e.Version).DatesDelete(home)
}

// mayLackResults reports whether the group is known to decide, or the replica would not have heard of that.
// Other shards are spared the wait, which in an overload would fall on every write.
func (s *writes) mayLackResults() bool {
	return s.watermark[s.home] < s.env.Now-2*nodeview.IdleBeat || s.decisions.Highest(decider.ProposalKeys[s.home]).Version.Time != 0
}

// backdated returns the version of a set, a delete or a mark, if it counts as made before it came.
func (s *writes) backdated(from topology.NodeID, req *wire.Request) (version stamp.Version, backdated bool) {
	switch record := &req.Write.Record; {
	case req.Write.Step.Marks():
		mark, _ := mvcc.FirstMark(record)
		version = mark.Version
	case req.Write.Step == wire.Single && record.Flags&mvcc.Filled == 0:
		version = record.Version
	default:
		return version, false
	}
	return version, req.Write.OfMessage || s.mayBeGivenUp(from, max(version.Time, req.Write.Resent))
}

// mayBeGivenUp reports whether a client may no longer wait for a write that it wanted at a time.
func (s *holdings) mayBeGivenUp(from topology.NodeID, wanted stamp.Time) bool {
	if from.Region() != s.home {
		wanted += maxTrip
	}
	return s.env.Now-wanted > givenUpAfter
}

// isOverdue reports whether the deadline of a write's copy has passed; see gateway/givenup.go.
func (s *holdings) isOverdue(until stamp.Time) bool { return until != 0 && s.env.Now > until }

func (s *writes) writeUnlessOutdated(from topology.NodeID, req *wire.Request, backdated bool) {
	if backdated && s.current {
		version, _ := s.backdated(from, req)
		key, hash := req.Keys[0], keyspace.Hash(req.Keys[0])
		s.decisions.recallResult(hash, key)
		top, _ := s.ruled().Find(hash, key, &mvcc.Everything)
		outdated := mvcc.Outdates(&top, version) && req.Write.Resent < mvcc.DateOf(&top).Time
		if outdated && !s.store.Awaits(hash, key, version) { // another copy of a mark may have come in time
			s.refuse(from, req.ID, wire.Outdated)
			return
		}
	}
	if s.current && s.isBuried(req) {
		s.refuse(from, req.ID, wire.TooOld)
		return
	}
	s.writeOrHold(from, req)
}

// isBuried reports whether a write would lose to a fill or a result that has not seen it, and need not have seen a higher one.
// With a new ID it would not. A message can take no new one, and must lose to a later decision anyway.
func (s *writes) isBuried(req *wire.Request) bool {
	version, _ := s.backdated(s.env.Self, req)
	if version.Time == 0 || req.Write.OfMessage || version.Time > s.store.DerivedUpTo() {
		return false
	}
	top, _ := s.store.FindInMemory(keyspace.Hash(req.Keys[0]), req.Keys[0], &mvcc.Everything)
	return !deletes(req) && mvcc.StepsOver(&top, version) || s.decisions.decider.Buries(&top, version)
}

// releaseReported lets go of the writes that a peer has since reported for, or that have waited too long.
func (s *writes) releaseReported() {
	n := 0
	for ; n < len(s.unreported); n++ {
		if w := s.unreported[n]; w.fresh <= s.group.echoed && w.firm <= s.own().firm {
			s.writeUnlessOutdated(w.node, &w.req, w.req.Write.Step != wire.DecideStep)
		} else if s.env.Mono-w.since >= nodeview.MaxHold {
			s.refuse(w.node, w.req.ID, wire.Elsewhere)
		} else {
			break
		}
	}
	if n > 0 {
		s.unreported = slices.Delete(s.unreported, 0, n)
	}
}
