package mvcc

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// This is expected to fail, for the known issue of crafted keys that have yet to settle.
func TestUnsettledCraftedKeysShutOutNoOther(t *testing.T) {
	s, victim := New(slab.NewOnHeap()), []byte("fare")
	for i := range stamp.Time(2 * crowdKeys) {
		e := &Entry{From: i + 1, Safe: i + 1, Record: Record{Version: stamp.Version{Time: i + 1}}}
		e.Own(keyspacetest.KeyUnder(fmt.Sprintf("%08d", i), keyspace.Hash(victim)), nil)
		if s.Add(e); s.Crowded(victim) {
			return
		}
	}
	t.Error("this passes now, so make it an ordinary test")
}
