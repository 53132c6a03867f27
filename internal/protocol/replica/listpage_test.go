package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Two replicas have displaced different keys. At the third, the crafted ones have yet to settle.
func TestAListingOfCraftedKeysMayMoveBetweenReplicas(t *testing.T) {
	rng, crafted := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	var keys [][]byte
	for place, n := range map[uint64]int{0: 1500, 0xabcde: 30_000, 0xac000: 1500, 0xfffff: 1500} {
		for i := range uint64(n) {
			key := keyspacetest.KeyWithHash(place<<44 | i%256<<36 | i)
			keys, crafted[string(key)] = append(keys, key), true
		}
	}
	for i := range 1000 {
		keys = append(keys, fmt.Append(nil, "fare:", i), keyspacetest.KeyWithHash(0xab<<56|rng.Uint64()>>8))
	}
	var replicas [3]versions
	for i := range replicas {
		store := mvcc.New(slab.NewOnHeap())
		replicas[i].holdings = &holdings{store: store, gate: new(recovery.Gate)}
		for _, k := range rng.Perm(len(keys)) {
			e := &mvcc.Entry{From: 1, Safe: 1, Record: mvcc.Record{Version: stamp.Version{Time: 1}}}
			if e.Own(keys[k], nil); i == 2 && crafted[string(e.Key)] {
				store.Add(e)
			} else {
				store.Put(e.Key, e.Record)
			}
		}
	}
	for _, route := range [][]int{{0}, {0, 1}, {0, 2}, {2, 1}, {2, 2, 0}, {2, 1, 2}, {0, 2, 2}} {
		met, listed := map[string]bool{}, 0
		for step, position := 0, uint64(0); step == 0 || position != 0; step++ {
			var reply wire.Reply
			replicas[route[step%len(route)]].list(position, &mvcc.Everything, 2, &reply)
			if reply.Position != 0 && table.Progress(reply.Position) <= table.Progress(position) || len(reply.Values) > 20_000 && route[step%len(route)] != 2 {
				t.Fatalf("by %v, a step from %x to %x has %d keys", route, position, reply.Position, len(reply.Values))
			}
			for _, v := range reply.Values {
				met[string(v.Bytes)] = true
			}
			position, listed = reply.Position, listed+len(reply.Values)
		}
		if len(met) != len(keys) || !slices.Contains(route, 2) && listed != len(keys) {
			t.Errorf("by %v, %d of %d keys were listed, in %d rows", route, len(met), len(keys), listed)
		}
	}
}
