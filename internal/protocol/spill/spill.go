// Package spill keeps, on scratch disk, the entries of other regions that a replica
// holds and has no room for: those that wait for a regional cut that is far behind,
// and those that would take the node past its memory limit.
//
// A spilled entry is held like any other, and a read whose view admits it shows it.
// But views that follow the cut lie before all that waits for the cut, and one
// comparison spares them the disk. Memory holds an offset for each key, however
// often that key is written, up to a budget.
package spill

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// Store holds one replica's spilled entries. It is not safe for concurrent use.
type Store struct {
	space   *scratch.Space
	buffers *Buffers
	// queues are by origin, and nil until needed.
	queues  [stamp.MaxRegions]*queue
	entries int
	// turn is the origin that Pop last tried.
	turn int
	// amended has the hashes of the keys that have had marks or retimings spilled.
	amended map[uint64]bool
	sieve   sieve
}

// Buffers are shared by the Stores of one node. The zero Buffers are ready.
type Buffers struct {
	read  window
	write []byte
}

// New returns an empty Store.
func New(space *scratch.Space, buffers *Buffers) Store { return Store{space: space, buffers: buffers} }

// Due returns what the horizon must cover for e to settle.
func Due(e *mvcc.Entry) stamp.Vector {
	due := e.Deps
	due.Raise(e.Origin, e.Safe)
	return due
}

// Len returns the number of entries.
func (s *Store) Len() int { return s.entries }

// Empty reports whether the Store holds no entry.
func (s *Store) Empty() bool { return s.entries == 0 }

// Add takes a committed entry, and keeps no reference to it.
func (s *Store) Add(e *mvcc.Entry) {
	if s.queues[e.Origin] == nil {
		s.queues[e.Origin] = &queue{
			origin: e.Origin, tape: tape{space: s.space}, buffers: s.buffers, index: newIndex(&s.sieve),
			recalled: map[uint64]int64{}, picked: map[int64]bool{},
		}
	}
	s.queues[e.Origin].push(e)
	s.entries++
	if e.Amends() {
		if s.amended == nil {
			s.amended = map[uint64]bool{}
		}
		s.amended[e.Hash] = true
	}
}

// Shed takes a step towards an index of at most so many bytes in memory. One call for
// each entry that is added keeps it there.
func (s *Store) Shed(indexBudget int64) {
	var largest *queue
	keys := 0
	for _, q := range &s.queues {
		if q == nil {
			continue
		}
		keys += len(q.index.recent)
		if largest == nil || len(q.index.recent) > len(largest.index.recent) {
			largest = q
		}
	}
	if largest != nil && int64(keys)*indexBytes+s.sieve.bytes() > indexBudget {
		s.sieve.fit(indexBudget)
		largest.shed()
	}
}

// MayAmend reports whether a key may have entries that matter though Best passes
// over them.
func (s *Store) MayAmend(hash uint64) bool { return s.amended[hash] }

// hasDepth bounds the search of Has.
const hasDepth = 16

// Has reports whether one of the last few entries of e's key is a copy of e that
// every view would show as soon.
func (s *Store) Has(e *mvcc.Entry) bool {
	q, depth := s.queues[e.Origin], 0
	for at, h := range q.list(e.Hash) {
		if depth == hasDepth || h.peak.Less(e.Version) {
			break
		}
		if held := q.entry(at, h); sameWrite(held, e) && e.Deps.Covers(&held.Deps) {
			return true
		}
		depth++
	}
	return false
}

// sameWrite reports whether two entries of one origin are alike in all that a fill
// is judged by. A write that was sent twice has one version, and two stamps.
func sameWrite(a, b *mvcc.Entry) bool {
	return a.Version == b.Version && a.From == b.From && a.Coordinator == b.Coordinator &&
		bytes.Equal(a.History, b.History) && bytes.Equal(a.Key, b.Key)
}

// ShowsFrom returns, for each origin, a time that a view needs to admit any of its entries.
func (s *Store) ShowsFrom() (times stamp.Vector) {
	for r, q := range &s.queues {
		times[r] = q.low()
	}
	return times
}

// Best returns the highest entry of key that view admits, if that beats floor.
func (s *Store) Best(hash uint64, key []byte, view *stamp.Vector, floor stamp.Version) (best *mvcc.Entry) {
	for r, q := range &s.queues {
		if view[r] < q.low() {
			continue
		}
		for at, h := range q.list(hash) {
			if !floor.Less(h.peak) {
				break
			}
			if h.shows > view[r] {
				continue
			}
			e := q.entry(at, h)
			if floor.Less(e.Version) && view.Covers(&e.Deps) && bytes.Equal(e.Key, key) {
				best, floor = e, e.Version
			}
		}
	}
	return best
}

// Pop takes out the oldest entry of some origin, if horizon covers it. Origins take
// turns, since one's entries may go round until another's deletes have made room.
func (s *Store) Pop(horizon *stamp.Vector) *mvcc.Entry {
	for range s.queues {
		s.turn = (s.turn + 1) % len(s.queues)
		if e := s.queues[s.turn].pop(horizon); e != nil {
			s.entries--
			return e
		}
	}
	return nil
}

// Recall takes out the entries whose keys have this hash, that view admits, and whose ranks
// are from a version on. Each origin's oldest comes first.
func (s *Store) Recall(hash uint64, view *stamp.Vector, from stamp.Version) (entries []*mvcc.Entry) {
	left := false
	for r, q := range &s.queues {
		if view[r] >= q.low() {
			entries = q.recall(entries, hash, view, from)
		}
		left = left || s.amended[hash] && q.has(hash)
	}
	s.entries -= len(entries)
	if !left {
		delete(s.amended, hash)
	}
	return entries
}

// Keys returns, in order, the keys that have entries and whose hashes lie from first to last.
func (s *Store) Keys(first, last uint64) [][]byte {
	var keys [][]byte
	for _, q := range &s.queues {
		if q != nil {
			q.index.hashes(first, last, func(hash uint64) { keys = q.appendKeys(keys, hash) })
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// Trim gives back the disk of the entries that were taken out. A Walk that is under
// way would miss those.
func (s *Store) Trim() {
	if s.Empty() {
		s.amended, s.sieve = nil, sieve{}
	}
	for r, q := range &s.queues {
		if q == nil {
			continue
		}
		if q.entries == 0 { // whatever is left has been recalled
			q.head, s.queues[r] = q.tape.end(), nil
		}
		q.trim()
	}
}

// Clear drops every entry, and ends the Walks that are under way.
func (s *Store) Clear() {
	for _, q := range &s.queues {
		if q != nil {
			q.head = q.tape.end()
			q.trim()
			q.tape.start, q.tape.tail = q.head, nil
		}
	}
	*s = New(s.space, s.buffers)
}

// Bytes returns the memory and the disk that the Store uses.
func (s *Store) Bytes() (memory, disk int64) {
	for r := 0; r < len(s.queues) && !s.Empty(); r++ {
		if q := s.queues[r]; q != nil {
			memory += int64(indexBytes*(len(q.index.recent)+len(q.recalled)+len(q.picked)) + cap(q.tape.tail))
			disk += q.tape.end() - q.head
		}
	}
	return memory + int64(indexBytes*len(s.amended)) + s.sieve.bytes(), disk
}
