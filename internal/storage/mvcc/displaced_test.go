package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const craftedHash, craftedKeys = 0xabcde << 44, 40_000

// There are so many that a district has several buckets of a calendar.
func TestDisplacedKeysExpireAndArePurged(t *testing.T) {
	s := newShelf(1, false)
	store := s.stores[0]
	for i := range craftedKeys {
		s.set(0, string(keyspacetest.KeyWithHash(craftedHash|uint64(i%256)<<36|uint64(i))), 1, stamp.Time(1+i%2)*100*stamp.Second)
	}
	for _, want := range []int{craftedKeys, craftedKeys / 2, 0} {
		s.reclaimAll(t, Goal{TombstoneBytes: 1 << 30})
		store.Limits.Purge = s.now
		s.reclaimAll(t, Goal{TombstoneBytes: 1 << 30})
		if got := store.settled.Len(); got != want {
			t.Fatalf("%d records are left; want %d", got, want)
		}
		s.now += 101 * stamp.Second
	}
}
