package upgrade

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Region 0 wrote its checkpoint while it was cut off from region 1, whose fill comes later.
func TestAWriteInAnOldCheckpointIsARivalToAFillThatMissedIt(t *testing.T) {
	const cutAt, wroteAt, now = 10 * stamp.Second, 11 * stamp.Second, 12 * stamp.Second
	key, old := []byte("fare"), mvcc.Record{Version: stamp.Version{Time: wroteAt}}
	for name, state := range map[string]*wire.State{
		"settled":   {Horizon: stamp.Vector{now, cutAt}, Records: []wire.KeyRecord{{Key: key, Record: old}}},
		"unsettled": {Entries: []*mvcc.Entry{{Key: key, Hash: keyspace.Hash(key), Record: old, From: wroteAt, Safe: wroteAt}}},
	} {
		for seen, want := range map[stamp.Time]bool{cutAt: false, wroteAt: true} {
			NewBatches(new(topology.Map)).MendState(state)
			store := mvcc.New(slab.NewOnHeap())
			for _, r := range state.Records {
				store.Put(r.Key, r.Record)
			}
			for _, e := range state.Entries {
				store.Add(e)
			}
			fill := mvcc.Record{Version: stamp.Version{Time: now}, Flags: mvcc.Filled}
			giveMiss(&fill, &stamp.Vector{seen, now})
			store.Put(key, fill)
			if got, _ := store.Find(keyspace.Hash(key), key, &mvcc.Everything); mvcc.Live(&got, now) != want {
				t.Errorf("with the write %s and a miss that had seen up to %d, a read finds %+v", name, seen, got)
			}
		}
	}
}
