package mvcc

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// The head of a large collection can end in any way that a value can, and no write then deletes its pages.
// So each store counts the heads that name a collection, and drops the pages of an orphan, which has none.
//
// A head may be on its way, as when it is renamed. So the store waits until every write from before it found
// the orphan has arrived. It leaves no tombstones: a page that comes back is an orphan's again.

// Collection is what a table has of one.
type Collection struct {
	Heads int
	// Pages has a bit for each page's number, in words of 64.
	Pages map[uint64]uint64

	// listed says that it is among the orphans, and foundAt when it was first seen there with no head, or zero.
	listed  bool
	foundAt stamp.Time
}

type collections struct {
	byName map[uint64]*Collection
	// orphans has at least all of those.
	orphans []uint64
	pages   int
}

// HeadOf returns the collection that a record is the head of.
func HeadOf(r *Record) (collection uint64, isHead bool) {
	if r.Type <= table.DecidedString || r.Flags&Dead != 0 || r.Packed {
		return 0, false
	}
	return keyspace.HeadOf(r.Value)
}

// tally is the Store's, for a reserved key or a collection's.
func (cs *collections) tally(key []byte, r *Record, n int) {
	page, isPage := keyspace.PageOf(key)
	name, isHead := HeadOf(r)
	if isPage {
		name = page.Collection
	}
	if !isHead && !isPage || r.Flags&Dead != 0 {
		return
	}
	c := cs.byName[name]
	if c == nil {
		if c = new(Collection); cs.byName == nil {
			cs.byName = map[uint64]*Collection{}
		}
		cs.byName[name] = c
	}
	if isHead {
		c.Heads, c.foundAt = c.Heads+n, 0
	} else {
		c.flip(page.Number)
		cs.pages += n
	}
	cs.list(name, c)
}

func (c *Collection) flip(page uint64) {
	if c.Pages == nil {
		c.Pages = map[uint64]uint64{}
	}
	if c.Pages[page/64] ^= 1 << (page % 64); c.Pages[page/64] == 0 {
		delete(c.Pages, page/64)
	}
}

func (cs *collections) list(name uint64, c *Collection) {
	if c.Heads == 0 && !c.listed {
		c.listed, cs.orphans = true, append(cs.orphans, name)
	}
}

func (cs *collections) resume(kept map[uint64]*Collection) {
	cs.byName = kept
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		kept[name].listed, kept[name].foundAt = false, 0
		cs.list(name, kept[name])
		for _, word := range kept[name].Pages {
			cs.pages += bits.OnesCount64(word)
		}
	}
}

// Pages returns how many have settled, and how many collections among them no settled head leads to.
func (s *Store) Pages() (pages, orphans int) {
	for _, name := range s.collections.orphans {
		if s.collections.byName[name].Heads == 0 {
			orphans++
		}
	}
	return s.collections.pages, orphans
}

// MayHaveOrphans reports whether DropOrphans has work.
func (s *Store) MayHaveOrphans() bool { return len(s.collections.orphans) > 0 }

// DropOrphans drops about so many pages. Every write from before a time must have arrived, and be in memory.
func (s *Store) DropOrphans(now, arrived stamp.Time, crossings *Crossings, budget int) {
	cs := &s.collections
	var coming map[uint64]bool
	cs.orphans = slices.DeleteFunc(cs.orphans, func(name uint64) bool {
		c := cs.byName[name]
		switch {
		case c.Heads > 0:
			c.listed = false
			return true
		case c.foundAt == 0:
			c.foundAt = now
		case c.foundAt < arrived && budget > 0:
			if coming == nil {
				coming = s.comingHeads(crossings)
			}
			if coming[name] {
				c.foundAt = now
			} else if budget -= s.dropPages(name, c, budget); len(c.Pages) == 0 {
				delete(cs.byName, name)
				return true
			}
		}
		return false
	})
}

// comingHeads has the collections whose heads are yet to settle, or to be written again.
func (s *Store) comingHeads(crossings *Crossings) map[uint64]bool {
	coming := map[uint64]bool{}
	note := func(e *Entry) {
		if name, isHead := HeadOf(&e.Record); isHead {
			coming[name] = true
		}
	}
	for item := range s.queued() {
		if item.entry != nil { // a plain one is no result
			note(item.entry)
		}
	}
	for _, x := range crossings.byKey {
		for _, k := range x.results {
			note(k.Entry)
		}
	}
	return coming
}

func (s *Store) dropPages(name uint64, c *Collection, most int) (dropped int) {
	var key []byte
	for _, word := range slices.Sorted(maps.Keys(c.Pages)) {
		for left := c.Pages[word]; left != 0 && dropped < most; left &= left - 1 {
			key = keyspace.PageName{Collection: name, Number: 64*word + uint64(bits.TrailingZeros64(left))}.AppendKey(key[:0])
			hash := keyspace.Hash(key)
			page, _ := s.settled.Get(hash, key)
			s.tally(hash, key, &page, -1)
			s.settled.Delete(hash, key)
			dropped++
		}
	}
	return dropped
}
