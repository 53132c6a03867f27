package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A fill is safe because its ticket was given before its row was read. A file's row was read first.
// But a key that has never been written would have got the same ticket at any earlier time, so it
// may take the row. A replica knows that only while it has forgotten nothing: once it has purged a
// tombstone, copied a replica that had, or lost writes, a key with no record may have had any.

func (s *versions) mayHaveForgotten(key []byte) bool { return s.forgetful() || keyspace.Reserved(key) }

// neverHadValue reports whether the replica is sure of that. The key's fills then have no purged tombstone to beat,
// so they start from version zero, and stay below a backup's value that they did not see; see mvcc.Restored.
func (s *versions) neverHadValue(hash uint64, key []byte, view *mvcc.View) bool {
	return !s.mayHaveForgotten(key) && s.store.ShowsBlank(hash, key, view)
}

// takesOldRow reports whether a file's row gets a ticket, as it does if its key has no history.
// A row may also replace a fill whose revision proves that to be older.
func (s *versions) takesOldRow(req *wire.Request, hash uint64, view *mvcc.View, reply *wire.Reply, miss *mvcc.Miss) bool {
	shown, _ := s.store.FindInMemory(hash, req.Keys[0], view)
	switch {
	case len(reply.Marks) > 0:
		return false
	case reply.Values[0].Found && mvcc.FilledBelow(&shown, req.Read.Load.Revision):
		reply.Values[0] = wire.Value{}
		return true
	case miss.Version != stamp.Version{} || miss.Seen.Max() != 0:
		return false
	}
	miss.Forgetful = s.forgetful()
	return true
}
