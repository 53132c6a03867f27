package mvcc

import (
	"math/bits"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/seqlock"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// A shared store can be read from other processes; see Reader. Its table is read where it lies,
// and its unsettled entries from a ring. This file is the writer's side.
//
// An entry is always in one of three places, and enters the next before it leaves the last: unlisted
// (on disk, or beyond the ring's room), the ring, or the table. The times that a reader of a
// settled record takes on are published before that record changes.

// root is where a reader starts.
type root struct {
	layout uint64
	// generation rises whenever the store stops vouching for what it held.
	generation uint64
	horizon    stamp.Vector
	// allChanged and changed are those of the store's changes.
	allChanged   stamp.Time
	archivedUpTo stamp.Time
	// unlisted has, for each origin, a time that a view needs to admit any unlisted entry.
	unlisted stamp.Vector
	ring     ringRoot
	table    table.Root
	changed  [changeBuckets]stamp.Time
}

const (
	// layout names the form of all that a reader sees, histories included. Raise it with any change to that.
	layout = 3
	_      = slab.RootBytes - unsafe.Sizeof(root{})
)

// sharing is nil in a store that is not shared.
type sharing struct {
	*root
	entries ring
	// leftOut counts each origin's entries that the ring had no room for. None shows before leftOutFrom.
	leftOut     [stamp.MaxRegions]int
	leftOutFrom stamp.Vector
	// bytes is the room that all the store's entries would take in the ring, which may grow to most.
	bytes, most int
}

// Share empties the store, and lets Readers of its arena find it under a shard's number. Any store
// that had that number must have been cleared, and not be used again. Its ring takes up to ringBytes of the arena.
//
// Nothing in a node calls it yet. It costs the writer time, and pays only once other processes
// answer reads; see journal/decisions/storage/a-store-in-shared-memory.md.
func (s *Store) Share(shard keyspace.Shard, ringBytes int64) {
	s.Clear()
	arena := s.settled.Arena()
	root := (*root)(arena.Root(uint16(shard)))
	most := 1 << (bits.Len64(uint64(min(max(ringBytes, minRingBytes), maxRingBytes))) - 1)
	s.shared = &sharing{root: root, most: most, entries: ring{root: &root.ring, arena: arena}}
	s.settled.Share(&root.table)
	s.Clear()
	seqlock.Store(&root.layout, layout)
}

// Publish returns the generation that a Reader needs to see all that the store has now.
func (s *Store) Publish() (generation uint64) {
	sh := s.shared
	if sh == nil {
		return 0
	}
	s.publishTimes()
	if fits := sh.fittingSize(); fits*ringSlack <= sh.entries.size() || fits < sh.most && sh.leftOut != [stamp.MaxRegions]int{} {
		s.relist()
	}
	if unlisted := s.unlisted(); unlisted != sh.unlisted {
		sh.ring.changes.Bump() // a reader may have passed the ring before an entry came back to it
		storeTimes(&sh.unlisted, &unlisted)
	}
	return sh.generation
}

func storeTimes(shared, times *stamp.Vector) {
	for r, t := range times {
		if shared[r] != t {
			seqlock.Store(&shared[r], t)
		}
	}
}

// publishTimes comes before each change to the table.
func (s *Store) publishTimes() {
	sh := s.shared
	if sh == nil {
		return
	}
	if all := s.allChanged(); all != sh.allChanged {
		seqlock.Store(&sh.allChanged, all)
	}
	if sh.horizon != s.Horizon {
		storeTimes(&sh.horizon, &s.Horizon)
	}
}

// publishArchive comes after each change to the archive, and before the table loses what that took.
func (s *Store) publishArchive() {
	if s.shared != nil {
		seqlock.Store(&s.shared.archivedUpTo, s.ArchivedUpTo())
	}
}

// disown voids every generation that Publish has returned.
func (s *Store) disown() {
	if s.shared != nil {
		seqlock.Store(&s.shared.generation, s.shared.generation+1)
	}
}

// clearShared is the last step of Clear.
func (s *Store) clearShared() {
	if sh := s.shared; sh != nil {
		sh.entries.rebuild(0, func() {})
		*sh = sharing{root: sh.root, most: sh.most, entries: sh.entries}
		clear(sh.changed[:])
		s.changes.buckets = &sh.changed
		s.publishArchive()
		s.Publish()
	}
}

func (s *Store) unlisted() (from stamp.Vector) {
	for r := range from {
		from[r] = noneDue
	}
	if s.hasSpilled() {
		from = s.Spill.ShowsFrom()
	}
	for r, n := range s.shared.leftOut {
		if n > 0 {
			from[r] = min(from[r], s.shared.leftOutFrom[r])
		}
	}
	return from
}

// warnOf tells readers of an entry that they will not find.
func (sh *sharing) warnOf(e *Entry) {
	if sh != nil && e.From < sh.unlisted[e.Origin] {
		seqlock.Store(&sh.unlisted[e.Origin], e.From)
	}
}

// list publishes an entry that has just joined its queue.
func (s *Store) list(e *Entry) {
	sh := s.shared
	sh.bytes += itemBytesOf(e)
	switch {
	case sh.entries.add(e):
	case sh.entries.size() < sh.most || 2*sh.bytes <= sh.most:
		s.relist()
	default:
		sh.leaveOut(e)
	}
}

func (sh *sharing) leaveOut(e *Entry) {
	if sh.leftOut[e.Origin]++; sh.leftOut[e.Origin] == 1 || e.From < sh.leftOutFrom[e.Origin] {
		sh.leftOutFrom[e.Origin] = e.From
	}
	sh.warnOf(e)
}

// relist moves the entries to a new ring that suits them.
func (s *Store) relist() {
	sh := s.shared
	clear(sh.leftOut[:])
	sh.entries.rebuild(sh.fittingSize(), func() {
		for e := range s.Unsettled() {
			if !sh.entries.add(e) {
				sh.leaveOut(e)
			}
		}
	})
}

func (sh *sharing) fittingSize() int {
	return min(max(2<<bits.Len(uint(sh.bytes)), minRingBytes), sh.most)
}

func (sh *sharing) unlist(e *Entry) {
	sh.bytes -= itemBytesOf(e)
	if !sh.entries.remove(e) {
		sh.leftOut[e.Origin]--
	}
}
