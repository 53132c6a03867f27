package wire

import (
	"math"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Settled is some of a replica's settled records, each as a table holds it. An image's blocks have
// only such frames, and the Dictionaries that they need. Raise image.format if either changes.
type Settled struct {
	// Keys is about how many records the table had that these came from.
	Keys    int
	Records []KeyRecord
}

func (m *Settled) walk(c *codec) {
	small(c, &m.Keys, math.MaxInt32)
	sized(c, &m.Records)
	for i := 0; i < len(m.Records) && !c.bad; i++ {
		r := &m.Records[i]
		if c.reading {
			var size int
			r.Key, size = table.Parse(c.buf[c.at:], &r.Record)
			c.at += size
			c.require(size > 0)
		} else {
			// The records lie all over the store.
			next := m.Records[min(i+3, len(m.Records)-1)].Value
			prefetch.Slice(next[:min(len(next), table.WarmValueBytes)])
			c.buf = table.Append(c.buf, r.Key, &r.Record)
		}
		if r.Packed || keyspace.Reserved(r.Key) {
			c.packedIn(r.Key, &r.Record)
		}
	}
}

// Imaged records that an image has some of a replica's records. It is journalled once that is synced.
type Imaged struct {
	Name, Sum uint64
	// Horizon covers the records.
	Horizon stamp.Vector
	// Purged is the replica's from before any of them was written.
	Purged stamp.Time
	// Damaged says that this only lowers the Sum of an image that was named before, to that of what is left.
	Damaged bool
}

func (m *Imaged) walk(c *codec) {
	c.fixed(&m.Name)
	c.fixed(&m.Sum)
	c.vector(&m.Horizon)
	c.time(&m.Purged)
	c.flags(&m.Damaged)
}

// Swap is Take for a caller that keeps the batch. The next one is built in spare, which may be nil.
func (w *Writer) Swap(spare []byte) (batch []byte) {
	batch, w.c.buf = w.c.buf, spare[:0]
	return batch
}

// BeginsWithDictionary reports whether a batch does. A block of an image has one nowhere else.
func BeginsWithDictionary(batch []byte) bool {
	return len(batch) > 0 && kind(batch[0]) == kindDictionary
}
