package replica

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// list returns the live keys from cursor on, as far as one step goes.
//
// A cursor is a position in hash order, so the steps of a listing may go to
// different replicas. Each step covers all of its range, settled or not, since the
// replicas settle a key at different times.
func (s *versions) list(cursor uint64, view *mvcc.View, now stamp.Time, reply *wire.Reply) {
	met := map[string]bool{}
	add := func(hash uint64, key []byte) {
		if met[string(key)] {
			return
		}
		met[string(key)] = true
		if keyspace.Reserved(key) {
			return
		}
		record, _ := s.store.Find(hash, key, view)
		// A commit record may set or delete a key that is marked.
		if marked := len(s.store.Marks(hash, key, view, record.Version)) > 0; marked || mvcc.Live(&record, now) && !mvcc.IsNoRow(&record) {
			reply.Values = append(reply.Values, wire.Value{Found: true, Bytes: key, Hint: marked})
		}
	}
	end := cursor
	for more := true; more; more = end != 0 && len(met) < listBatch {
		end = s.store.Scan(end, func(key []byte, _ mvcc.Record) { add(keyspace.Hash(key), bytes.Clone(key)) }) // finding it may replace its record
	}
	first, last := table.FirstHash(cursor), table.FirstHash(end)-1 // the last step ends at zero
	if s.store.SpillMayShow(view) {
		for _, key := range s.spilled.Keys(first, last) {
			add(keyspace.Hash(key), key)
		}
	}
	for e := range s.store.Unsettled() {
		if first <= e.Hash && e.Hash <= last {
			add(e.Hash, e.Key)
		}
	}
	reply.Position = end
}

// answerCount answers a wire.Count. It counts the keys that have a value, expired or not, and takes
// no account of spilled entries, which it would have to read from disk.
func (s *versions) answerCount(upTo stamp.Time, view *mvcc.View, reply *wire.Reply) {
	if upTo == 0 {
		reply.Count = uint64(s.store.Count(view))
		return
	}
	for mark, at := range s.store.CommitRecords() {
		if at > upTo {
			continue
		}
		key := mark.CommitKey()
		if record, _ := s.store.FindInMemory(keyspace.Hash(key), key, view); record.Flags&mvcc.Dead == 0 {
			reply.Safe = max(reply.Safe, at, mark.Version.Time)
		}
	}
}
