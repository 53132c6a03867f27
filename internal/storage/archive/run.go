package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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

// CursorOf returns the cursor from which a Scan includes the keys with a hash.
func CursorOf(hash uint64) uint64 { return uint64(positionOf(hash)) }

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

// page is all that memory holds for some 150 tombstones. On disk a directory
// comes before the records, so that a lookup need read and decode only its own.
type page struct {
	first position
	where scratch.Page
	// The directory ends at recordsAt, and the records at size.
	recordsAt, size uint16
	// filter spares about 19 of 20 absent keys the reading. Tombstones that come by a copy are in no order
	// of time, so the Bounds of every run would matter to each.
	filter filter
}

// filter is a Bloom filter of positions. It takes a sixty-fourth of its page.
type filter [scratch.PageBytes / 64 / 8]uint64

// bits returns those that stand for a position.
func (f *filter) bits(at position) (bits [3]uint) {
	for i := range bits {
		bits[i] = uint(at>>(10*i)) % uint(64*len(f))
	}
	return bits
}

func (f *filter) add(at position) {
	for _, bit := range f.bits(at) {
		f[bit/64] |= 1 << (bit % 64)
	}
}

func (f *filter) mayHave(at position) bool {
	for _, bit := range f.bits(at) {
		if f[bit/64]&(1<<(bit%64)) == 0 {
			return false
		}
	}
	return true
}

// A slot of the directory has a record's fingerprint and where it ends, in two bytes each.
const slotBytes = 4

// fingerprint is the lowest bits, since the keys of a page share their highest.
func (at position) fingerprint() uint16 { return uint16(at) }

// from returns the pages from the first that can hold an item at or after at.
func (r *run) from(at position) []page {
	later := sort.Search(len(r.pages), func(i int) bool { return r.pages[i].first >= at })
	return r.pages[max(later-1, 0):]
}

// add writes items, which follow all that the run has, to new pages.
func (r *run) add(space *scratch.Space, items []Item) error {
	var buffer [scratch.PageBytes]byte
	for len(items) > 0 {
		n := fitInPage(items)
		data := buffer[:n*slotBytes]
		var has filter
		for i := range n {
			has.add(items[i].at)
			data = table.Append(data, items[i].Key, &items[i].Record)
			binary.LittleEndian.PutUint16(data[i*slotBytes:], items[i].at.fingerprint())
			binary.LittleEndian.PutUint16(data[i*slotBytes+2:], uint16(len(data)))
		}
		where, err := space.Write(data)
		if err != nil {
			return err
		}
		r.pages = append(r.pages, page{items[0].at, where, uint16(n * slotBytes), uint16(len(data)), has})
		items = items[n:]
	}
	return nil
}

// fitInPage returns how many of the first items one page has room for.
func fitInPage(items []Item) int {
	size := 0
	for i := range items {
		size += slotBytes + table.Size(items[i].Key, &items[i].Record)
		if size > scratch.PageBytes {
			return i
		}
	}
	return len(items)
}

func (r *run) free(space *scratch.Space) {
	for _, p := range r.pages {
		space.Free(p.where)
	}
	r.pages = nil
}

// find visits the records of a key, which has that position. It reads the page's
// directory into buffer, and then only the records with the key's fingerprint.
func (p *page) find(space *scratch.Space, buffer *[]byte, at position, key []byte, visit func(table.Record)) {
	if !p.filter.mayHave(at) {
		return
	}
	*buffer = slices.Grow((*buffer)[:0], int(p.recordsAt))[:p.recordsAt]
	space.Read(p.where, *buffer)
	from := p.recordsAt
	for slots := *buffer; len(slots) > 0; slots = slots[slotBytes:] {
		fingerprint, end := binary.LittleEndian.Uint16(slots), binary.LittleEndian.Uint16(slots[2:])
		if fingerprint == at.fingerprint() {
			data := make([]byte, end-from)
			space.ReadWithin(p.where, int(from), data)
			for other, r := range table.Records(data) {
				if bytes.Equal(other, key) {
					visit(r)
				}
			}
		}
		from = end
	}
}

// each reads the page, and visits its records.
func (p *page) each(space *scratch.Space, visit func(key []byte, r table.Record)) {
	data := make([]byte, p.size)
	space.Read(p.where, data)
	for key, r := range table.Records(data[p.recordsAt:]) {
		visit(key, r)
	}
}
