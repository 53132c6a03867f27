package replica

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A shard takes a file's rows only until it has purged a tombstone, and the rows of a long restore
// leave some as they expire. So a restore holds a retention lease on each shard: no tombstone is
// purged until Grace after the lease's last renewal. If it lapses, rows are refused; see unused.go.
// A replica lets it lapse sooner if its disk is short, so that the restore fails and no client does.
//
// A renewal is an ordinary write of keyspace.RetainKey, and so outlives restarts and reaches every
// region. A replica purges up to a time only once it has every write from before that
// time, so none can purge past a renewal that it has not seen.

// leased reports whether the lease runs until a time.
func (s *versions) leased(at stamp.Time) bool {
	if s.env.LeaseTooCostly {
		return false
	}
	lease, _ := s.store.FindInMemory(keyspace.Hash(keyspace.RetainKey), keyspace.RetainKey, &mvcc.Everything)
	return lease.Version.Time != 0 && at <= lease.Version.Time+s.env.Tuning.Grace
}

// Retaining goes on until the purge has moved. That trails the lease, so the next may come first.
func (s *versions) Retaining() bool { return s.purgeHeld || s.leased(s.env.Now) }

// purgeable returns how far the lease lets the purge go towards a time.
func (s *versions) purgeable(to stamp.Time) stamp.Time {
	if s.purgeHeld = s.leased(to); s.purgeHeld {
		return 0
	}
	return to
}
