package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// fetch returns the values of versions that a read has already chosen. The read
// made the checks, and its entry server takes a value only if the version is the
// same. So this needs no watermark, and ignores expiry.
func (s *Replica) fetch(req *wire.Request) *wire.Reply {
	reply, view := s.newReply(req.ID, wire.OK), mvcc.View{At: req.Cut}
	for _, key := range req.Keys {
		record, _ := s.held.Find(keyspace.Hash(key), key, &view)
		value := wire.Value{Found: true, Bytes: record.Value, Packed: record.Packed, Version: record.Version}
		if record.Flags&mvcc.Dead != 0 || value.Size() > req.MaxValue {
			value = wire.Value{Version: record.Version}
		}
		reply.Values = append(reply.Values, value)
	}
	return reply
}
