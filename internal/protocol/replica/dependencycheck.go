package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A group that is refounded may have lost its last writes. Hiding what those may have
// replaced empties the shard in every region, and is needed only if a surviving write
// depends on one. So the founder first asks every node, and there are two ways on:
//
//   - All have said what their writes depend on, and none depends on a time that the group
//     lacks. Nothing is hidden, and the rest is as after a restore; see destroyed.
//   - The group may hide: the operator has accepted the loss, or there is no other region.
//
// Both need an answer from every other region. Until then it waits, and those go on as if
// this one were cut off.
type dependencyCheck struct {
	// verdict is one of the States that await somebody while the replica does, and otherwise empty.
	verdict State
	// awaited says whom, if that is AwaitsWitnesses.
	awaited Witnesses
	// firstRelease says that the group last served under the first release.
	firstRelease bool
	// cutOffAt is when some other region last failed to answer.
	cutOffAt stamp.Time
	// cleared says that no write depends on a lost one.
	cleared bool
	// announced are the times that nodes have been told to take no dependent of.
	announced stamp.Interval
	roll      recovery.RollCall
}

// needsDependencyCheck reports whether the group may have lost a write that anyone was told of.
func (s *refounding) needsDependencyCheck(a, b *answer) bool {
	if s.audit.dating.wrong { // it only dates anew a loss that already hides
		return false
	}
	return s.local().forked || !s.inquiry.witnessedTheEnd(a, b) && !s.inquiry.onlyKilled(a, b) && !s.keptThroughTakeover(a, b)
}

// mayHide reports whether the group needs no further word to give up its older values.
func (s *refounding) mayHide() bool {
	for r := range s.remotes {
		if s.env.Map.Live(r) {
			return s.founding()
		}
	}
	return s.founding() || !s.firstRelease
}

// awaitsDependencyCheck reports whether the founder has yet to learn if it must hide older values,
// or that it may.
func (s *refounding) awaitsDependencyCheck(a, b *answer) bool {
	s.cleared, s.firstRelease = false, s.inquiry.servedByRelease(a, b)
	if !s.needsDependencyCheck(a, b) {
		return false
	}
	s.roll.Open(&s.env.View)
	s.verdict = AwaitsNodes
	if !s.env.SpreadSince(s.lackedUntil(a, b)) {
		return true
	}
	// A region that is out of reach would go on acknowledging writes that the loss then hides.
	if s.inquiry.unheardRegions() != 0 {
		s.cutOffAt, s.roll.OpenedAt = s.env.Mono, s.env.Mono
		return true
	}
	// A replica that is out of reach may hold what seems to be lacking. After a cut, links come up one by one.
	heardAll := s.inquiry.heardEveryFarReplica()
	if !heardAll && (!s.mayHide() || s.env.Mono-s.cutOffAt < recovery.RollPatience) {
		return true
	}
	// Whether or not the group hides its values, other shards must take no further dependent.
	lacked := s.lackedTimes(a, b)
	if lacked != s.announced {
		s.env.AnnounceDestroyed(s.home, lacked)
		s.announced = lacked
		s.roll.Restart(&s.env.View)
	}
	// A restored group that goes on without that replica hides nothing yet, and so needs the roll.
	if !heardAll && (!s.local().forked || s.lossIsProvisional()) {
		return false
	}
	// A list that has forgotten the restart has forgotten what depends on it.
	if s.env.Restarts.HiddenBy(s.home, lacked) != 0 || s.env.Restarts.Restarts.Forgot(lacked.To) {
		s.verdict = AwaitsOperator
		return !s.mayHide()
	}
	s.cleared = s.roll.Complete(&s.env.View)
	return !s.cleared && (!s.mayHide() || !s.roll.Overdue(&s.env.View))
}

// hasTwoHistories reports whether the group was restored. Torn disks vouch for neither history.
func (s *refounding) hasTwoHistories(a, b *answer) bool {
	return s.local().forked && (s.inquiry.hasSurvivor(a, b) || s.gate.Doubts.Copied || a.Doubts.Copied || b.Doubts.Copied)
}

// lackedUntil returns a time from which the group has lost nothing.
func (s *refounding) lackedUntil(a, b *answer) stamp.Time {
	if s.hasTwoHistories(a, b) {
		_, began := s.laterHistoryBegan()
		return began
	}
	return s.inquiry.stoppedAt()
}

// lackedTimes returns those at which the group may have taken writes that were not gathered.
func (s *refounding) lackedTimes(a, b *answer) stamp.Interval {
	if s.hasTwoHistories(a, b) {
		return s.unspared(s.betweenHistories())
	}
	from := max(s.watermark[s.home], s.gatheredThrough(a, b))
	if s.inquiry.keptAllShown(a, b) {
		from = max(from, s.inquiry.servedUntil(a, b))
	}
	// During an audit, the watermark vouches only for the later of two histories.
	s.audit.inheritDoubts()
	if s.gate.Doubts.Auditing() {
		from = min(from, s.gate.Doubts.Known)
	}
	return stamp.Interval{From: from, To: s.env.Restarts.Since(s.inquiry.stoppedAt()).Name}
}
