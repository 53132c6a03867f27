package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// salvaging makes replicas agree on the writes that a group lost in refounding, and
// that some replica still holds. No log will bring those to the others, so whoever
// has one commits it again.
//
// Invariant: each write in the store is in a log that the replica follows, or in
// what that log's epoch began with, or else strays has an epoch no later than the
// write's. So the replica owes a search exactly when strays has one that is over.
// Strays is journalled, and goes wherever the writes go.
type salvaging struct {
	salvagingUses

	// strays has, for each region, the oldest epoch of any write that the replica may
	// hold beyond its positions. Arriving is the same for the last copy, whose end
	// may yet move the positions past its writes.
	strays, arriving wire.Epochs
	search           search
}

// search is a pass over the store, which commits again what may have been lost.
type search struct {
	// inc is the incarnation that began it. The next may not have its entries.
	inc     uint64
	walk    unsettledWalk
	cursor  uint64
	scanned bool
	// through is the position of its last entry in the own log.
	through uint64
	// last is the latest entry that it has committed, or nil.
	last *mvcc.Entry
	// repeated has the entries that it has committed again, with their dependencies.
	repeated map[repeat]stamp.Vector
}

// repeat is what all copies of one write have in common.
type repeat struct {
	key, history string
	version      stamp.Version
	flags        uint8
}

// firstRepeat reports whether the search has yet to commit a copy of e that shows as
// soon, and notes that it now does. While entries cannot settle, the store keeps each
// replica's repeats, and repeating them all would multiply them with every loss.
func (x *search) firstRepeat(e *mvcc.Entry) bool {
	id := repeat{string(e.Key), string(e.Original().History), e.Version, e.Flags}
	if deps, ok := x.repeated[id]; ok && e.Deps.Covers(&deps) {
		return false
	}
	if x.repeated == nil {
		x.repeated = map[repeat]stamp.Vector{}
	}
	x.repeated[id] = e.Deps
	return true
}

// allStrays is strays, if the copy under way should go no further.
func (s *salvaging) allStrays() wire.Epochs {
	strays := s.strays
	for r, epoch := range s.arriving {
		strays[r] = recovery.Earliest(strays[r], epoch)
	}
	return strays
}

// expectStrays notes that the replica holds writes from ahead of its positions.
func (s *salvaging) expectStrays(from *wire.Marks) {
	s.strays = s.allStrays()
	for r := range from {
		// Those of an epoch that is over are left to salvageStep.
		s.arriving[r] = max(from[r].Epoch, s.origins[r].epoch)
	}
}

// copyEnded forgets the arriving strays that the replica's positions now cover.
func (s *salvaging) copyEnded(from *wire.Marks) {
	for r := range from {
		o, mark := &s.origins[r], &from[r]
		if o.epoch > mark.Epoch || o.epoch == mark.Epoch && o.held().Covers(mark.Held) {
			s.arriving[r] = 0
		}
	}
}

// leaveEpoch is called before the replica follows region r into a later epoch. It
// notes whether it has writes that the new one did not begin with.
func (s *salvaging) leaveEpoch(r stamp.Region, loss *wire.Loss) {
	o := &s.origins[r]
	blank := o.held() == wire.Positions{} && s.gate.Loss(r).At == 0
	if recovered := loss.Epoch == o.epoch && loss.Held.Covers(o.held()); !recovered && !blank {
		s.strays[r] = recovery.Earliest(s.strays[r], o.epoch)
	}
	s.search = search{}
}

// lostSince returns a time from which a version may be one of the strays of an epoch
// that is over, or zero if there are none such.
func (s *salvaging) lostSince(strays wire.Epochs) (since stamp.Time) {
	for r := range topology.RegionsIn(s.gate.Lossy()) {
		if o := &s.origins[r]; strays[r] != 0 && strays[r] < o.epoch {
			since = recovery.Earliest(since, max(s.gate.Loss(r).Recovered-s.env.Tuning.Grace, 1))
		}
	}
	return since
}

func (s *salvaging) owesSalvage() bool { return s.gate.Lossy() != 0 && s.lostSince(s.allStrays()) != 0 }

// mayBeLost reports whether a record may have been written since then. A fill's
// version does not tell.
func mayBeLost(r *mvcc.Record, since stamp.Time) bool {
	return r.Flags&mvcc.Filled != 0 || mvcc.LastTouched(r) >= since || r.Flags&mvcc.Dead != 0 && r.Expires >= since
}

// salvageStep takes on the strays of a copy's source, before one of its steps is
// stored. To this replica, all that the source holds of an older epoch is stray too.
func (s *salvaging) salvageStep(source, step *wire.State) {
	theirs := source.Strays
	for r := range theirs {
		if epoch := source.Marks[r].Epoch; epoch < s.origins[r].epoch {
			theirs[r] = recovery.Earliest(theirs[r], epoch)
		}
	}
	since := s.lostSince(theirs)
	if since != 0 && s.phase == wire.Active {
		// A search fills the logs and so causes copies. If each copy began another
		// search, two replicas could keep each other at it for ever.
		if !s.owesSalvage() {
			s.search = search{inc: s.inc(), scanned: true}
		}
		s.commitLost(s.news(step), since)
	} else if since != 0 {
		s.search = search{}
	}
	before := s.strays
	for r, epoch := range theirs {
		s.strays[r] = recovery.Earliest(s.strays[r], epoch)
	}
	if s.strays != before {
		s.journal.saveMeta()
	}
}

// news returns the part of a step that the store lacks.
func (s *salvaging) news(step *wire.State) *wire.State {
	news := &wire.State{Horizon: step.Horizon}
	for _, e := range step.Entries {
		if !s.store.Has(e) && s.store.LacksEntry(e) {
			news.Entries = append(news.Entries, e)
		}
	}
	for _, r := range step.Records {
		if s.store.Lacks(r.Key, &r.Record) {
			news.Records = append(news.Records, r)
		}
	}
	return news
}

// commitLost commits again all of part that may have been written since then.
func (s *salvaging) commitLost(part *wire.State, since stamp.Time) {
	before := s.own().last
	for _, e := range part.Entries {
		// A result's version is older than its decision, and its record has no stamp until it settles.
		if (mvcc.Decided(&e.Record) || mayBeLost(&e.Record, since)) && !s.gate.InLiveLog(e) && s.search.firstRepeat(e) {
			s.group.commitAgain(e)
		}
	}
	for i := range part.Records {
		if r := &part.Records[i]; mayBeLost(&r.Record, since) {
			s.group.coordinate(unsettled(r, &part.Horizon))
		}
	}
	s.search.through = s.own().last
	if repeats := s.own().after(before); len(repeats) > 0 {
		s.search.last = repeats[len(repeats)-1].Entry()
	}
}

// searchAwaitsMemory reports whether unsettled entries have half of the room that they may take. Repeats cannot
// wait on disk, and do not settle while the cut waits for a copy. The search then goes on only as its own settle.
func (s *salvaging) searchAwaitsMemory() bool {
	last := s.search.last
	return last != nil && s.env.Incoming > s.env.Headroom && (last.Seq > s.own().firm || s.store.Has(last))
}

// salvageMustWait reports whether a salvage is owed, and has used up the room that
// peers or other regions leave. Neither its search nor a copy then goes on, so that
// clients' writes get their turn.
func (s *salvaging) salvageMustWait() bool {
	const clientReserve = firstRate / 2
	crowded := s.group.unconfirmedBytes > s.env.Tuning.CopyBytes || s.writes.windowEnd != 0 && s.own().last+clientReserve >= s.writes.windowEnd
	return crowded && s.phase == wire.Active && s.owesSalvage()
}

// tick takes a step of the search, if one is owed.
func (s *salvaging) tick() {
	if s.gate.Lossy() == 0 {
		return
	}
	strays, search := s.allStrays(), &s.search
	since := s.lostSince(strays)
	switch {
	case since == 0 || s.salvageMustWait():
	case search.inc != s.inc():
		s.beginSearch()
	case !search.scanned && s.searchAwaitsMemory():
	case !search.scanned:
		part := &wire.State{Horizon: s.store.Horizon}
		left := walkInto(part, &search.walk, int(s.env.Tuning.CopyBytes), allOrigins)
		if search.walk.Done() {
			s.scanInto(part, search.cursor, left, 0)
			search.cursor, search.scanned = part.Cursor, part.Cursor == 0
		}
		s.commitLost(part, since)
	case s.own().firm >= search.through:
		for r, epoch := range strays {
			if epoch != 0 {
				s.strays[r] = max(epoch, s.origins[r].epoch)
			}
		}
		s.arriving, search.repeated, search.last = wire.Epochs{}, nil, nil
		s.journal.saveMeta()
	}
}

func (s *salvaging) beginSearch() { s.search = search{inc: s.inc(), walk: s.walkUnsettled(allOrigins)} }

func (s *salvaging) forget() {
	*s = salvaging{salvagingUses: s.salvagingUses}
}
