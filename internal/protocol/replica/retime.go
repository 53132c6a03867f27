package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// mayHaveEvicted reports whether other replicas may have a value in place of the record that
// a read has found. An eviction's tombstone is purged like any other, and a copy passes the hole on.
func (s *Replica) mayHaveEvicted(found *mvcc.Record) bool {
	return mvcc.Evicted(found) || mvcc.Blank(found.Version) && s.hasHoles()
}

// hasHoles reports whether any replica of the shard evicts, or is known to have.
func (s *Replica) hasHoles() bool {
	for r := range s.remotes {
		if s.origins[r].far.Evicts {
			return true
		}
	}
	for _, j := range s.others() {
		if s.peers[j].progress.Evicts {
			return true
		}
	}
	return s.id.Holes || s.env.Reclaimer.Evicts()
}

// mayRepeat reports whether an atomic write may change the TTL of a version, as it may unless some
// replica can have purged the tombstone of what replaced that. If not, replaced says that this one has it.
func (s *Replica) mayRepeat(req *wire.Request, target stamp.Version) (ok, replaced bool) {
	if target == (stamp.Version{}) || !s.tooOld(target.Time) {
		return true, false
	}
	key := req.Keys[0]
	if shown, _ := s.findAsRead(req); shown.Version == target {
		return true, false // whatever has replaced it has not settled here
	}
	hash := keyspace.Hash(key)
	top, _ := s.held.Find(hash, key, &mvcc.Everything)
	if top.Version.Less(target) && s.store.RecallAbove(hash, key, target) {
		top, _ = s.held.Find(hash, key, &mvcc.Everything)
	}
	if target.Less(top.Version) {
		replaced = s.tooOld(top.Version.Time)
		return !replaced, replaced
	}
	return top.Version == target || s.store.Awaits(hash, key, target), false
}

// retimed returns the record that changes the TTL of the version which a read found,
// if this replica still has its value. Whatever replaced that version has then not
// settled here, so its tombstone will outlast the change wherever that goes.
func (s *Replica) retimed(req *wire.Request) (_ mvcc.Record, ok bool) {
	if req.Record.Flags&mvcc.Dead != 0 { // it found none; see mvcc.Touch
		return req.Record, true
	}
	record, e := s.findAsRead(req)
	if record.Version.Less(req.Record.Version) {
		// The read found it in a commit record, and it may have been applied since.
		record, e = s.held.Find(keyspace.Hash(req.Keys[0]), req.Keys[0], &mvcc.Everything)
	}
	if record.Version != req.Record.Version || record.Flags&mvcc.Dead != 0 {
		return mvcc.Record{}, false
	}
	if e != nil {
		record = e.Original()
	}
	return mvcc.Retimed(&record, req.Retiming, req.Record.Expires), true
}

// findAsRead returns what the past of a write shows of its key, or what has since settled.
func (s *Replica) findAsRead(req *wire.Request) (mvcc.Record, *mvcc.Entry) {
	view := mvcc.View{At: req.Cut}
	view.At.Merge(&s.store.Horizon)
	return s.held.Find(keyspace.Hash(req.Keys[0]), req.Keys[0], &view)
}
