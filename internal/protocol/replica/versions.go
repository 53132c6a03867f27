package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// versions judges one key by all that the replica holds of it: which version a write must beat,
// and whether a fill, a mark or a change of TTL can still count.
type versions struct {
	versionsUses

	leads leads
	// purgeHeld says that the retention lease held back the last step of the purge.
	purgeHeld bool
}

// deletesValue reports whether req deletes a key that is stored, which always works.
func (s *versions) deletesValue(req *wire.Request) bool {
	key := req.Keys[0]
	held, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	return req.Write.Record.Flags&mvcc.Dead != 0 && held.Flags&mvcc.Dead == 0
}

// showVersion adds what an export needs to know of a key, or a write that must beat its version.
func (s *versions) showVersion(req *wire.Request, hash uint64, key []byte, k *readrule.Key, rd *readrule.Reading) {
	value, record, reply := &k.Value, &k.Record, &rd.Reply
	if req.Read.Versions {
		value.Version = s.versionAgainst(req.Read.Against, hash, key, record)
		s.showRetained(req, hash, key, record, value)
		value.Date = mvcc.DateOf(record)
		reply.Safe = max(reply.Safe, s.madeBy(value.Version, record, k.Entry, req.Read.ExactAfter))
	}
	if req.Verb == wire.Peek {
		highest, madeBy, top := s.highestVersion(hash, key, req.Read.ExactAfter)
		value.Deleted, value.Date = highest == top.Version && top.Flags == mvcc.Dead, mvcc.DateOf(&top)
		value.Bytes, value.Packed, value.Version, reply.Safe = nil, false, highest, max(reply.Safe, madeBy)
	}
	value.Retimed, reply.Ceiling = mvcc.RetimedBy(record), s.versionCeiling(req.Read.Arrived)
}

// madeBy returns when the write of a version had been made, given a record that was
// found for its key. A version may lead the clock, as its ID does. Up to exactAfter, it may be a mere bound.
func (s *versions) madeBy(version stamp.Version, found *mvcc.Record, e *mvcc.Entry, exactAfter stamp.Time) stamp.Time {
	date := mvcc.DateOf(found).Time
	switch {
	case version != found.Version:
		return max(version.Time, date)
	case date != 0:
		return date // no result is stamped before its date
	case e == nil && version.Time > exactAfter:
		return min(version.Time, s.store.Horizon.Max(), mvcc.StampOf(found))
	case e == nil:
		return min(version.Time, s.store.Horizon.Max())
	}
	return min(version.Time, e.From)
}

// lostFill returns the tombstone of a fill that can never be shown. If it may reach a replica that has
// purged a higher one, it has no rank. Misses there would take its version, and their fills lose
// wherever the higher one remains or is replayed. None was purged if the key still has what its miss saw.
func (s *versions) lostFill(req *wire.Request) mvcc.Record {
	lost, miss := mvcc.LostFill(&req.Write.Record), mvcc.MissOf(&req.Write.Record)
	if max(miss.Floor, miss.Version.Time) >= s.stable-s.env.Tuning.Grace {
		return lost
	}
	if shown, _ := s.findAsRead(req); shown.Version == miss.Version {
		return lost
	}
	return mvcc.Unrank(&lost)
}

// isReplaced reports whether a key has had a write of a later time than a version. A fill
// stands for the one that its miss saw, unless the version is so old that it may have seen none.
func (s *versions) isReplaced(key []byte, version stamp.Version) bool {
	hash := keyspace.Hash(key)
	if !s.store.MayHaveAfter(hash, key, version.Time) {
		return false
	}
	top, _ := s.store.Find(hash, key, &mvcc.Everything)
	return version.Time < top.Version.Time && (top.Flags&mvcc.Filled == 0 || !s.tooOld(version.Time))
}

// tooOld reports whether a write that was made at a time must be refused, since
// tombstones that beat it may be gone.
func (s *versions) tooOld(born stamp.Time) bool {
	return born < max(s.closed-s.env.Tuning.Grace, s.gate.LastLoss(), s.bar)
}

// mayDelete reports whether key has a value, or else takes its tombstone out of the
// allowance for absent keys.
func (s *versions) mayDelete(key []byte) bool {
	record, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	if record.Flags&mvcc.Dead == 0 || keyspace.Reserved(key) {
		return true
	}
	if s.env.AbsentBytes <= 0 {
		return false
	}
	s.env.AbsentBytes -= int64(table.Footprint(key, &record))
	return true
}
