package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// list returns the live keys from a position on, as far as one step goes.
//
// A position means the same at every replica, so the steps of a listing may go to
// different ones. Each step covers all of its range, settled or not, since the
// replicas settle a key at different times.
func (s *versions) list(position uint64, view *mvcc.View, now stamp.Time, reply *wire.Reply) {
	keys, next := s.page(position, view) // which has copies of settled keys, since finding one may replace its record
	met := map[string]bool{}
	for _, key := range keys {
		if met[string(key)] || keyspace.Reserved(key) {
			continue
		}
		met[string(key)] = true
		hash := keyspace.Hash(key)
		record, _ := s.store.Find(hash, key, view)
		// A commit record may set or delete a key that is marked.
		if marked := len(s.store.Marks(hash, key, view, record.Version)) > 0; marked || mvcc.Live(&record, now) && !mvcc.IsNoRow(&record) {
			reply.Values = append(reply.Values, wire.Value{Found: true, Bytes: key, Hint: marked})
		}
	}
	reply.Position = next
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
