// Package mvcc holds one shard's data at one replica: a settled version for
// each key, and the recent entries that some reader's view may not include yet.
//
// An entry settles once the horizon covers its Safe and Deps. It then keeps no
// vector, so whoever reads a settled version, or a miss, takes on the horizon.
package mvcc

import (
	"bytes"
	"iter"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Store is not safe for concurrent use.
type Store struct {
	// Horizon only rises. Every view must cover it.
	Horizon stamp.Vector
	// Sealed has a bit for each region that is gone, and whose writes every read shows.
	Sealed uint8

	settled *table.Table
	dead    int // settled records with no value
	mortal  int // settled records that are dead or will expire
	sweepAt uint64
	// sweptAhead is how far the last steps went past their share.
	sweptAhead int

	chains         chains
	due            [stamp.MaxRegions]queue
	unsettled      int
	unsettledBytes int64

	fills
	newcomers newcomers
}

// New returns an empty Store.
func New(arena *slab.Arena) *Store {
	return &Store{settled: table.New(arena)}
}

// Clear empties the store.
func (s *Store) Clear() {
	s.settled.Clear()
	*s = Store{settled: s.settled}
}

// View says which entries a read may show: those with From and Deps within At.
type View struct {
	At stamp.Vector
	// Fresh also shows Region's Homebound entries, whatever their Deps.
	Fresh  bool
	Region stamp.Region
}

// Everything is the view that hides nothing.
var Everything = func() (v View) {
	for r := range v.At {
		v.At[r] = stamp.Never
	}
	return v
}()

// Find returns the highest version of key that view shows, and its entry unless
// it has settled. A key with none gets a dead record of version zero. The value
// is good until any store of the arena changes.
func (s *Store) Find(hash uint64, key []byte, view *View) (Record, *Entry) {
	record, ok := s.settled.Get(hash, key)
	if !ok {
		record.Flags = Dead
	}
	if c := s.chains.get(hash); c != nil {
		if e := c.best(key, view, record.Version); e != nil {
			return e.Record, e
		}
	}
	return record, nil
}

// KeepHidden lowers until, but not below view, so that no view up to it shows an
// entry with this hash that beats the version which view shows.
func (s *Store) KeepHidden(hash uint64, shown stamp.Version, view *View, until *stamp.Vector) {
	c := s.chains.get(hash)
	if c == nil || !shown.Less(c.top.Version) {
		return
	}
	for r := range stamp.Region(stamp.MaxRegions) {
		links := c.from(r)
		next := upTo(links, view.At[r])
		if next < len(links) {
			until[r] = min(until[r], links[next].from-1)
		}
		for i := next - 1; i >= 0 && shown.Less(links[i].peak); i-- {
			if e := links[i].entry; shown.Less(e.Version) {
				view.stopShort(&e.Deps, until)
			}
		}
	}
}

// Hides reports whether an entry of the view's Region beats what the view shows
// of key, and depends on no more than deps.
func (s *Store) Hides(hash uint64, key []byte, view *View, deps *stamp.Vector) bool {
	c := s.chains.get(hash)
	if c == nil {
		return false
	}
	shown, _ := s.Find(hash, key, view)
	links := c.from(view.Region)
	for i := len(links) - 1; i >= 0 && shown.Version.Less(links[i].peak); i-- {
		if e := links[i].entry; shown.Version.Less(e.Version) && deps.Covers(&e.Deps) && bytes.Equal(e.Key, key) {
			return true
		}
	}
	return false
}

// Replaced reports whether a settled version of e's key beats e, so that others
// can do without e. They cannot if it may have to spoil a fill.
func (s *Store) Replaced(e *Entry) bool {
	record, ok := s.settled.Get(e.Hash, e.Key)
	return ok && e.Version.Less(record.Version) && !s.erasable(&record)
}

// Holds reports whether key has settled at version or above.
func (s *Store) Holds(key []byte, version stamp.Version) bool {
	record, ok := s.settled.Get(keyspace.Hash(key), key)
	return ok && !record.Version.Less(version)
}

// Needs reports whether a version can still matter: it is above the settled one,
// or it may spoil a fill.
func (s *Store) Needs(key []byte, version stamp.Version) bool {
	if !s.Holds(key, version) {
		return true
	}
	top, _ := s.Find(keyspace.Hash(key), key, &Everything)
	return top.Flags&Filled != 0 && version.Less(top.Version)
}

// Has reports whether the store holds a copy of e that every view would show as soon.
func (s *Store) Has(e *Entry) bool {
	c := s.chains.get(e.Hash)
	if c == nil {
		return false
	}
	links := c.from(e.Origin)
	for i := upTo(links, e.From) - 1; i >= 0 && !links[i].peak.Less(e.Version); i-- {
		if held := links[i].entry; held.Version == e.Version && e.Deps.Covers(&held.Deps) &&
			(held.Homebound || !e.Homebound) && bytes.Equal(held.Key, e.Key) {
			return true
		}
	}
	return false
}

// Add takes a committed entry.
func (s *Store) Add(e *Entry) {
	s.countNewcomer(e)
	s.chains.add(e)
	s.due[e.Origin].push(queued{e.Safe, e})
	s.unsettled++
	s.unsettledBytes += e.Bytes()
	s.anyFill = s.anyFill || e.Flags&Filled != 0
}

// Settle collapses up to budget entries that the horizon covers, and reports
// whether that was all of them.
func (s *Store) Settle(budget int) bool {
	for r := range s.due {
		q := &s.due[r]
		for len(*q) > 0 && (*q)[0].due <= s.Horizon[r] {
			if budget <= 0 {
				return false
			}
			var entries [together]*Entry
			n := 0
			for ; n < together && len(*q) > 0 && (*q)[0].due <= s.Horizon[r]; n++ {
				entries[n] = q.pop()
				prefetch.Value(entries[n])
			}
			s.Expect(entries[:n])
			for _, e := range entries[:n] {
				e.warmData()
			}
			s.Warm(entries[:n])
			for _, e := range entries[:n] {
				s.settled.Expect(e.Key, &e.Record)
			}
			for _, e := range entries[:n] {
				s.settle(e)
			}
			budget -= n
		}
	}
	return true
}

func (s *Store) settle(e *Entry) {
	for r, at := range &e.Deps {
		if at > s.Horizon[r] {
			s.due[r].push(queued{at, e})
			return
		}
	}
	if s.HoldFills && e.Flags&Filled != 0 {
		s.held = append(s.held, e)
	} else {
		s.collapse(e)
	}
}

func (s *Store) collapse(e *Entry) {
	old, stored := s.put(e.Hash, e.Key, e.Record)
	s.noteSettled(e, &old, stored, s.chains.get(e.Hash).top)
	s.chains.remove(e)
	s.newcomers.remove(e)
	s.unsettled--
	s.unsettledBytes -= e.Bytes()
}

// Put takes a version that has settled elsewhere. Horizon must cover it.
func (s *Store) Put(key []byte, r Record) {
	s.anyFill = s.anyFill || r.Flags&Filled != 0
	s.put(keyspace.Hash(key), key, r)
}

func (s *Store) put(hash uint64, key []byte, r Record) (old Record, stored bool) {
	old, had, stored := s.settled.Put(hash, key, r)
	if stored {
		if had {
			s.tally(&old, -1)
		}
		s.tally(&r, 1)
	}
	return old, stored
}

func (s *Store) tally(r *Record, n int) {
	if r.Flags&Dead != 0 {
		s.dead += n
	}
	if r.Flags&Dead != 0 || r.Expires != 0 {
		s.mortal += n
	}
}

// Scan visits a few settled records, as table.Table's Scan does.
func (s *Store) Scan(cursor uint64, visit func(key []byte, r Record)) uint64 {
	return s.settled.Scan(cursor, visit)
}

// Unsettled yields every entry that has not settled.
func (s *Store) Unsettled() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, q := range &s.due {
			for _, item := range q {
				if !yield(item.entry) {
					return
				}
			}
		}
	}
}

// Count returns how many keys have a value in view. Like Redis, it includes
// expired ones that have not been swept yet.
func (s *Store) Count(view *View) int {
	n := s.settled.Len() - s.dead
	for e := range s.Unsettled() {
		if _, top := s.Find(e.Hash, e.Key, view); top != e {
			continue
		}
		if old, ok := s.settled.Get(e.Hash, e.Key); ok && old.Flags&Dead == 0 {
			n--
		}
		if e.Flags&Dead == 0 {
			n++
		}
	}
	return n
}

// Sizes returns the number of settled values, and the number and bytes of
// unsettled entries.
func (s *Store) Sizes() (keys, unsettled int, unsettledBytes int64) {
	return s.settled.Len() - s.dead, s.unsettled, s.unsettledBytes
}
