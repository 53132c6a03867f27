package archive

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Item is a key with its tombstone.
type Item struct {
	Key []byte
	table.Record
	at position
}

// position orders keys by their hashes. Its top bits are free for a caller's cursor.
type position uint64

// End is above every cursor.
const End = 1 << 62

func positionOf(hash uint64) position { return position(hash >> 2) }

// NewItem returns an Item that aliases key and r.
func NewItem(key []byte, r table.Record) Item {
	return Item{Key: key, Record: r, at: positionOf(keyspace.Hash(key))}
}

func compareItems(a, b Item) int { return cmp.Or(cmp.Compare(a.at, b.at), bytes.Compare(a.Key, b.Key)) }

// Bounds cover all of a run's tombstones, so that most lookups read no page.
type Bounds struct {
	// Version is the highest version.
	Version stamp.Version
	// Settled is a time that covers the stamps of the writes that they stand for.
	Settled stamp.Time
	// Lapse is the time after which none of them is needed.
	Lapse stamp.Time
}

func (b *Bounds) merge(o *Bounds) {
	if b.Version.Less(o.Version) {
		b.Version = o.Version
	}
	b.Settled, b.Lapse = max(b.Settled, o.Settled), max(b.Lapse, o.Lapse)
}

// run is a sequence of pages, whose items are in the order of their positions.
type run struct {
	Bounds
	pages []page
}

// page is all that memory holds for some 150 tombstones.
type page struct {
	first position
	where scratch.Page
	size  uint32
}

// from returns the pages from the first that can hold an item at or after at.
func (r *run) from(at position) []page {
	later := sort.Search(len(r.pages), func(i int) bool { return r.pages[i].first >= at })
	return r.pages[max(later-1, 0):]
}

// add writes items, which follow all that the run has, to new pages.
func (r *run) add(space *scratch.Space, items []Item) error {
	var buffer [scratch.PageBytes]byte
	for len(items) > 0 {
		first, data := items[0].at, buffer[:0]
		for len(items) > 0 && len(data)+table.Size(items[0].Key, &items[0].Record) <= len(buffer) {
			data, items = table.Append(data, items[0].Key, &items[0].Record), items[1:]
		}
		where, err := space.Write(data)
		if err != nil {
			return err
		}
		r.pages = append(r.pages, page{first, where, uint32(len(data))})
	}
	return nil
}

func (r *run) free(space *scratch.Space) {
	for _, p := range r.pages {
		space.Free(p.where)
	}
	r.pages = nil
}

// each reads a page into data, and visits its records.
func (p page) each(space *scratch.Space, data []byte, visit func(key []byte, r table.Record)) {
	data = data[:p.size]
	space.Read(p.where, data)
	for key, r := range table.Records(data) {
		visit(key, r)
	}
}
