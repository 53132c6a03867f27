package table

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Parse is First for data that may be anything. It fills in a zero r, and returns the
// bytes that the record takes, or zero if there is none that a Table could hold.
func Parse(data []byte, r *Record) (key []byte, size int) {
	b := block(data)
	if len(b) < headerBytes {
		return nil, 0
	}
	known := b.valueEnd()
	if b.word(0)&hasExpiry != 0 {
		known += expiryBytes
	}
	if b.word(0)>>historyShift == longHistory {
		known += longBytes
	}
	if known > len(b) || b.size() > len(b) {
		return nil, 0
	}
	b.read(r)
	if len(b.key()) > keyspace.MaxKeyBytes || len(r.Value) > keyspace.MaxRecordBytes || r.Type >= Types ||
		uint64(r.Version.Time) > uint64(stamp.Never) || uint64(r.Expires) > uint64(stamp.Never) {
		return nil, 0
	}
	return b.key(), b.size()
}
