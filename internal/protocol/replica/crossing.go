package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// noteCrossing tells the decider if a record and the key's highest have crossed: one is a result, and
// the other a write that it missed. It comes before the store takes the record, whose entry may be nil.
func (s *decisions) noteCrossing(key []byte, r *mvcc.Record, e *mvcc.Entry) {
	d := s.decider
	if len(r.History) == 0 && !d.HasCrossings() || s.phase != wire.Active {
		return
	}
	switch filled := r.Flags&mvcc.Filled != 0; {
	case mvcc.Decided(r), mvcc.KindOf(r) == mvcc.TTLChange, mvcc.OfMessage(r), filled && d.InUse():
	case filled:
		return
	default:
		d.Replaced(key, r.Version)
		return
	}
	if keyspace.Reserved(key) || s.env.Scopes.HomeOf(key, s.env.Map).Region != s.home {
		return
	}
	hash := keyspace.Hash(key)
	if mvcc.OfMessage(r) {
		s.recallResult(hash, key)
	}
	top, topEntry := s.store.Find(hash, key, &mvcc.Everything)
	result, write := top, *r
	if mvcc.Decided(r) {
		result, write, e = *r, top, topEntry
	}
	switch {
	case !mvcc.Decided(&result), mvcc.Decided(&write):
	case (write.Flags&mvcc.Filled != 0 || mvcc.OfMessage(&write)) && mvcc.Outdates(&result, write.Version):
		if !s.store.WrittenBetween(hash, key, result.Version, &write) {
			result.Value, result.Packed = s.env.Expanded(result), false
			d.CrossedByMessage(key, &result)
		}
	case mvcc.KindOf(&write) == mvcc.TTLChange && write.Flags&mvcc.Dead == 0:
		var past stamp.Vector
		if e != nil {
			past = e.Deps
			past.Raise(e.Origin, e.Safe)
		}
		d.CrossedByRetiming(key, &result, &write, past)
	}
}

// recallResult brings back the tombstone of a key, if that may be a result. The disk is searched by version, which does not tell.
func (s *decisions) recallResult(hash uint64, key []byte) {
	if s.Highest(decider.ProposalKeys[s.env.Scopes.HomeOf(key, s.env.Map).Region]).Version.Time != 0 {
		s.store.RecallAbsent(hash, key)
	}
}
