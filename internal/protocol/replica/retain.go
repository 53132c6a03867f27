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

// LeaseKey is the key, in every shard, whose version is the last renewal.
var LeaseKey = []byte(keyspace.ReservedPrefix + "retain")

// retains reports whether the retention lease runs until a time.
func (s *Replica) retains(at stamp.Time) bool {
	lease, _ := s.store.Find(keyspace.Hash(LeaseKey), LeaseKey, &mvcc.Everything)
	return lease.Version.Time != 0 && at <= lease.Version.Time+s.env.Tuning.Grace
}

// remembersSince returns the time from which the replica vouches that it has forgotten
// no write. Without a lease that is Grace ago, even if the purge happens to lag.
func (s *Replica) remembersSince() stamp.Time {
	if s.retains(s.env.Now) {
		return s.purgeLine()
	}
	return max(s.purgeLine(), s.env.Now-s.env.Tuning.Grace)
}
