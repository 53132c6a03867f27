package replica

import (
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// listBatch is about how many keys one step of a listing returns.
const listBatch = 128

func (s *Replica) list(cursor uint64, view *mvcc.View, now stamp.Time, reply *wire.Reply) {
	add := func(key []byte) {
		if record, _ := s.store.Find(keyspace.Hash(key), key, view); mvcc.Live(&record, now) {
			reply.Values = append(reply.Values, wire.Value{Found: true, Bytes: key})
		}
	}
	if cursor == 0 {
		for e := range s.store.Unsettled() {
			if _, top := s.store.Find(e.Hash, e.Key, view); top == e {
				add(e.Key)
			}
		}
	}
	first := cursor == 0
	for visits := 0; visits < listBatch; {
		cursor = s.store.Scan(cursor, func(key []byte, _ mvcc.Record) {
			visits++
			if _, e := s.store.Find(keyspace.Hash(key), key, view); e == nil || !first {
				add(key)
			}
		})
		if cursor == 0 {
			break
		}
	}
	reply.Cursor = cursor
}
