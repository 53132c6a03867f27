package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// showRetained tells a change of TTL that found no value what to delete, if other replicas may have one.
// That is the version which this one evicted. Once its tombstone is purged, it is all from before the purge line.
// So a write or a fill that the replica has yet to receive is left alone.
func (s *versions) showRetained(req *wire.Request, hash uint64, key []byte, found *mvcc.Record, value *wire.Value) {
	if value.Found || req.Read.Blind {
		return
	}
	ended, known := s.store.LastEvicted(hash, key, *found)
	if line := s.purgeLine(); !known && line != 0 && s.mayHaveForgotten(key) && s.neighbours.hasHoles() && mvcc.EndsBefore(found) == 0 {
		ended = mvcc.Forgotten(s.beforeMarks(hash, key, line))
	}
	if ended != nil {
		value.Retained, value.Outline = true, ended
	}
}

// mayRepeat reports whether an atomic write may change the TTL of a version, as it may unless some
// replica can have purged the tombstone of what replaced that. If not, replaced says that this one has it.
func (s *versions) mayRepeat(req *wire.Request, target stamp.Version) (ok, replaced bool) {
	if target == (stamp.Version{}) || !s.tooOld(target.Time) {
		return true, false
	}
	key := req.Keys[0]
	if shown, _ := s.findAsRead(req); shown.Version == target {
		return true, false // whatever has replaced it has not settled here
	}
	hash := keyspace.Hash(key)
	top, _ := s.store.Find(hash, key, &mvcc.Everything)
	if top.Version.Less(target) && s.store.RecallAbove(hash, key, target) {
		top, _ = s.store.Find(hash, key, &mvcc.Everything)
	}
	if target.Less(top.Version) {
		replaced = s.tooOld(top.Version.Time) && !takesTTLOf(&top, target)
		return !replaced, replaced
	}
	return top.Version == target || s.store.Awaits(hash, key, target), false
}

// takesTTLOf reports whether a change of a version's TTL holds for a higher record too, as for a twin, or a
// result with that version's deadline. No tombstone lies between those, however old their versions are.
func takesTTLOf(r *mvcc.Record, version stamp.Version) bool {
	return mvcc.IsTwin(r, version) || mvcc.Decided(r) && r.Flags&mvcc.Dead == 0 && mvcc.DatesOf(r).Source == version
}

// retimed returns the record that changes the TTL of the version which a read found,
// if this replica still has its value. Whatever replaced that version has then not
// settled here, so its tombstone will outlast the change wherever that goes.
func (s *versions) retimed(req *wire.Request) (_ mvcc.Record, ok bool) {
	if req.Write.Record.Flags&mvcc.Dead != 0 { // it found none; see showRetained
		return req.Write.Record, true
	}
	record, e := s.findAsRead(req)
	if record.Version.Less(req.Write.Record.Version) {
		// The read found it in a commit record, and it may have been applied since.
		record, e = s.store.Find(keyspace.Hash(req.Keys[0]), req.Keys[0], &mvcc.Everything)
	}
	if record.Version != req.Write.Record.Version || record.Flags&mvcc.Dead != 0 {
		return mvcc.Record{}, false
	}
	record = mvcc.Repeatable(record, e)
	return mvcc.Retimed(&record, req.Write.Retiming, req.Write.Record.Expires), true
}

// findAsRead returns what the past of a write shows of its key, or what has since settled.
func (s *versions) findAsRead(req *wire.Request) (mvcc.Record, *mvcc.Entry) {
	view := mvcc.View{At: req.Cut}
	view.At.Merge(&s.store.Horizon)
	return s.store.Find(keyspace.Hash(req.Keys[0]), req.Keys[0], &view)
}
