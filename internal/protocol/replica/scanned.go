package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// How a replica takes records in the order of a scan, from a copy or from an image.

// Footprint returns about the memory that some records would take.
func Footprint(records []wire.KeyRecord) (bytes int64) {
	for i := range records {
		bytes += int64(table.Footprint(records[i].Key, &records[i].Record))
	}
	return bytes
}

// putScanned is putOrSpill for a run of records from a table of so many keys. It returns those that the store lacked, in their place.
func (s *intake) putScanned(records []wire.KeyRecord, keys int) (lacked []wire.KeyRecord) {
	if s.env.Arenas.Bytes()+s.env.Incoming+2*Footprint(records) < s.env.ArenaBytes {
		return s.putInRoom(records, keys)
	}
	lacked = records[:0]
	for i := range records {
		r := &records[i]
		lacks := s.store.Lacks(r.Key, &r.Record)
		if s.putOrSpill(r); lacks {
			lacked = append(lacked, *r)
		}
	}
	return lacked
}

// putInRoom is putScanned for records that surely fit.
func (s *intake) putInRoom(records []wire.KeyRecord, keys int) (lacked []wire.KeyRecord) {
	s.versions.leads.addSettled(s.env.Now)
	s.env.Arenas[s.arena].Fill()
	var hashes [mvcc.ScannedTogether]uint64
	lacked = records[:0]
	for few := range slices.Chunk(records, len(hashes)) {
		for i := range few {
			hashes[i] = keyspace.Hash(few[i].Key)
		}
		s.store.WarmScanned(hashes[:len(few)])
		for i := range few {
			r := &few[i]
			s.decisions.noteCrossing(r.Key, &r.Record, nil)
			s.tally.now = max(s.tally.now, mvcc.Reached(&r.Record))
			if s.store.PutScanned(hashes[i], r.Key, &r.Record, keys) {
				lacked = append(lacked, *r)
			}
		}
	}
	return lacked
}
