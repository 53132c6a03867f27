package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/spill"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Vacancy is what has been found of the prefix whose scope is changing. Of several
// findings, the highest holds.
type Vacancy uint8

// The findings.
const (
	// Vacant means that the shard may forget all that it has of the prefix.
	Vacant Vacancy = iota + 1
	// Looking means that the search has not ended, or that a replica does not serve.
	Looking
	// Vacated means that no key has a value, but some have tombstones or receipts that may not be purged yet.
	// A retry or a slow fill may still come, and the other shard would have nothing to beat it.
	Vacated
	// Occupied means that some key has a value, or may be about to.
	Occupied
)

// vacancy is a pass over all that a replica holds, in search of the prefix.
//
// Behind the fence, one pass of each replica finds every write. Its coordinator logged it
// before it had the fence, and so holds it by the time that its own pass begins. If the
// coordinator's region is retired, the others look again once they have all that it has left.
type vacancy struct {
	vacancyUses

	of occasion

	// onDisk visits the entries that were on disk when the pass began, wherever they are by now.
	onDisk          spill.Walk
	cursor          uint64
	ended, occupied bool
	// lapsed is the latest time at which a key of the prefix was written or expired, or an ID that it was decided for.
	lapsed stamp.Time
	// unsaved says that the journal may have values of the prefix that were evicted. No eviction is
	// journalled, so a replay would bring them back to a shard that no later write reaches.
	// Saving says that the checkpoint under way began after the pass, and so has none of them.
	unsaved, saving bool
}

// occasion is what a pass holds for: a table, a life of the replica, and the regions retired by then.
type occasion struct {
	table   topology.ScopesVersion
	life    uint64
	retired uint8
}

func (s *vacancy) occasion() occasion { return occasion{s.env.Scopes.Version, s.life, s.env.Retired} }

func (s *vacancy) Vacancy() Vacancy {
	table := s.env.Scopes
	switch {
	case !s.neighbours.Serving():
		return Looking
	case s.awaitsRetired() && table.Abandons(s.env.Map) != 0:
		return Looking // the era that this begins must not outrank a loss that is yet to be found
	case table.Of([]byte(table.Change.Prefix)) != s.regions:
		return Vacant
	case s.of != s.occasion() || !s.ended:
		return Looking
	case s.occupied:
		return Occupied
	case s.lapsed != 0 && s.lapsed >= s.purgeLine():
		return Vacated
	case s.unsaved:
		return Looking
	}
	return Vacant
}

func (s *vacancy) WantsCheckpoint() bool { return s.unsaved && !s.occupied }

func (s *vacancy) CheckpointKept() { s.unsaved = s.unsaved && !s.saving }

func (s *vacancy) SeekKeys(budget int) (left int) {
	if !s.neighbours.Serving() {
		*s = vacancy{vacancyUses: s.vacancyUses}
		return budget
	}
	if s.Vacancy() != Looking {
		return budget
	}
	if s.of != s.occasion() {
		if s.awaitsRetired() {
			return budget
		}
		*s = vacancy{vacancyUses: s.vacancyUses, of: s.occasion(), onDisk: s.spilled.Walk(allOrigins)}
		for _, e := range s.own().after(s.own().firm) {
			s.meetKey(e.Key(), &e.Entry().Record, false)
		}
		for _, key := range s.crossings.Keys() {
			for change := range s.crossings.Of([]byte(key)) {
				s.meetKey(change.Key, &change.Record, false)
			}
		}
		for e := range s.store.Unsettled() {
			s.meetKey(e.Key, &e.Record, true)
			budget--
		}
	}
	for budget > 0 && !s.onDisk.Done() {
		if e := s.onDisk.Next(); e != nil {
			s.meetKey(e.Key, &e.Record, false)
			budget -= spilledKeys * int(refillCost+e.Bytes()/refillBytes)
		}
	}
	for budget > 0 && !s.ended {
		budget--
		s.cursor = s.store.ScanAll(s.cursor, func(key []byte, r mvcc.Record) {
			s.meetKey(key, &r, true)
			budget--
		})
		s.ended = s.cursor == 0 || s.occupied
		s.unsaved = s.ended && s.env.Counters.Evictions > 0
	}
	return budget
}

// spilledKeys is how many keys an entry on disk counts for.
const spilledKeys = 16

// seeksOnDisk reports whether a pass has yet to read some of what was spilled.
func (s *vacancy) seeksOnDisk() bool {
	return !s.onDisk.Done() && s.of == s.occasion()
}

// meetKey takes one record of the pass. One that is stored may have been replaced.
func (s *vacancy) meetKey(key []byte, r *mvcc.Record, stored bool) {
	if at := decider.RanAt(key, r, s.env.Scopes.Change.Covers); at != 0 {
		s.lapsed = max(s.lapsed, at+nodeview.MaxLead)
	}
	for _, result := range decider.Unpublished(key, r) {
		s.meetKey(result.Key, &result.Record, false)
	}
	if !s.env.Scopes.Change.Covers(key) {
		return
	}
	_, marked := mvcc.FirstMark(r)
	if !marked && !mvcc.Live(r, s.env.Now) {
		s.lapsed = max(s.lapsed, mvcc.Lapse(r), 1)
		return
	}
	if stored {
		hash := keyspace.Hash(key)
		top, _ := s.store.FindInMemory(hash, key, &mvcc.Everything)
		if !mvcc.Live(&top, s.env.Now) && s.store.CountMarks(hash, key, top.Version) == 0 {
			s.lapsed = max(s.lapsed, mvcc.Lapse(&top), 1)
			return
		}
	}
	s.occupied = true
}

func (s *vacancy) checkpointBegan() {
	s.saving = s.ended
}
