package table

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestEachStepByRankIsShortAndTogetherTheyMissNoKey(t *testing.T) {
	const crowded, crafted, mostInStep = 0xabcde << 44, 60_000, 2 * rankStepBytes / rankKeyBytes
	rng, arena, held := rand.New(rand.NewPCG(3, 4)), slab.NewOnHeap(), map[string]bool{}
	table, district := New(arena), CursorOf(crowded)-CursorOf(crowded)%DistrictCursors
	change := func(keys uint64, put bool) {
		for range keys {
			i := rng.Uint64N(crafted)
			hash := crowded + i%3<<44 | i // each of three segments has a thousand keys with one tag
			if i%10 == 0 {
				hash = crowded>>56<<56 | i*0x9e3779b97f4a7c15>>8
			}
			key := keyspacetest.KeyWithHash(hash)
			if held[string(key)] = put; put {
				table.Put(keyspace.Hash(key), key, Record{})
			} else {
				table.Delete(keyspace.Hash(key), key)
				delete(held, string(key))
			}
		}
	}
	check := func(when string) {
		listed := 0
		for from := uint64(0); from < Ranks; {
			var met []string
			end := table.RangeByRank(district, from, func(key []byte) { met = append(met, string(key)) })
			if len(met) > mostInStep || end <= from {
				t.Fatalf("%s, a step from %x to %x looked at %d keys", when, from, end, len(met))
			}
			for _, key := range met {
				if rank := Rank([]byte(key)); from <= rank && rank < end && held[key] {
					listed++
				}
			}
			from = end
		}
		if listed != len(held) {
			t.Fatalf("%s, %d of %d keys were listed", when, listed, len(held))
		}
	}
	change(crafted, true)
	check("after the puts")
	change(crafted, false)
	check("after some deletes")
	table.Resume(new(table.Keep()))
	change(crafted/2, true)
	check("after a restart")
	change(8*crafted, false)
	check("after most deletes")
}
