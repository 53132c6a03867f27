package mvcc

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Void turns the settled values from before a time into tombstones, as
// eviction does. It goes on from cursor until it has done the work of about budget
// changes. It returns the next cursor, which is zero at the end, and what is left.
func (s *Store) Void(before stamp.Time, cursor uint64, budget int64) (next uint64, left int64) {
	var ended []byte
	work := budget * changeCost
	for more := true; more; more = cursor != 0 && work > 0 {
		ended = ended[:0]
		cursor = s.settled.Scan(cursor, func(key []byte, r Record) {
			work--
			// A commit record must stay, or it would pass for retired.
			if r.Flags&Dead == 0 && Predates(&r, before) && !keyspace.Reserved(key) {
				ended = table.Append(ended, key, new(Tombstone(&r, 0)))
			}
		})
		for key, tombstone := range table.Records(ended) {
			s.put(keyspace.Hash(key), key, &tombstone, historyOf(&tombstone))
			work -= changeCost
		}
	}
	return cursor, work / changeCost
}
