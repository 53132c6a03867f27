package replica

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A long import must lose to every delete since it began, so it holds a retention lease
// on each shard: no tombstone is purged until Grace after the lease's last renewal.
//
// A renewal is an ordinary write of LeaseKey, and so outlives restarts and reaches every
// region. A replica purges up to a time only once it has every write from before that
// time, so none can purge past a renewal that it has not seen.
//
// Rows from a standby must lose to the deletes of the StandbyLag before they were read, too.
// A lease of StandbyLeaseKey keeps tombstones just so much longer, however often it is renewed.

// The version of each of these keys, in every shard, is its lease's last renewal.
var (
	LeaseKey        = []byte(keyspace.ReservedPrefix + "retain")
	StandbyLeaseKey = []byte(keyspace.ReservedPrefix + "standby")
)

// leased reports whether a key's lease runs until a time.
func (s *Replica) leased(key []byte, at stamp.Time) bool {
	lease, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	return lease.Version.Time != 0 && at <= lease.Version.Time+s.env.Tuning.Grace
}

// retains reports whether the retention lease may run until a time. Its last renewals may be behind a cut.
func (s *Replica) retains(at stamp.Time) bool { return s.leased(LeaseKey, min(at, s.stable)) }

// Retaining reports whether the retention lease runs now.
func (s *Replica) Retaining() bool { return s.leased(LeaseKey, s.env.Now) }

// purgeable returns how far the leases let the purge go towards a time.
func (s *Replica) purgeable(to stamp.Time) stamp.Time {
	switch {
	case s.leased(LeaseKey, to):
		return 0
	case s.leased(StandbyLeaseKey, to):
		return to - mvcc.StandbyLag
	}
	return to
}

// remembersSince returns the time after which the replica has forgotten no write, and lost none.
func (s *Replica) remembersSince() stamp.Time { return max(s.purgeLine(), s.lastLoss()) }

// vouchesSince returns how long ago a bulk fill's row may have been read. Without the
// retention lease that is Grace ago, even if the purge happens to lag.
func (s *Replica) vouchesSince() stamp.Time {
	if s.Retaining() {
		return s.purgeLine()
	}
	return max(s.purgeLine(), s.env.Now-s.env.Tuning.Grace)
}
