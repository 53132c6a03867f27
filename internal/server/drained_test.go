package server

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestADrainedNodeRefusesOnlyClientsThatGoBySlots(t *testing.T) {
	mapOf := func(first, nodes int) *topology.Map {
		own := &topology.Region{}
		for i := range nodes {
			own.Nodes = append(own.Nodes, topology.Node{ID: topology.MakeID(0, first+i), Zone: strconv.Itoa(i % 3)})
		}
		own.Groups, _ = topology.Place(own.Nodes, 12)
		return &topology.Map{Shards: 12, Regions: [stamp.MaxRegions]*topology.Region{own}}
	}
	self, before, grown, replaced := topology.MakeID(0, 1), mapOf(1, 3), mapOf(1, 6), mapOf(4, 3)
	led := (&region{ranges: slotRanges(before, self, nil)}).led(self)[0]
	var all [][]byte
	for i := range 300 {
		all = append(all, fmt.Append(nil, "fare:", i))
	}
	own := slices.DeleteFunc(slices.Clone(all), func(key []byte) bool { return keyspace.Slot(key) < led.first || keyspace.Slot(key) > led.last })
	for name, keys := range map[string][][]byte{"cluster": own, "plain": all, "plain, with few keys": slices.Repeat(own[:3], 100)} {
		var r routing
		for _, m := range []*topology.Map{before, grown, replaced, before} {
			for _, key := range keys {
				if got := r.outdated(m, self, key); got != (name == "cluster" && m == replaced) {
					t.Fatalf("%s: %s is refused: %v", name, key, got)
				}
			}
		}
	}
}

// This connection has no node, so it panics if it looks at the slots.
func TestCommandsThatMayLackAKeyOrANodeAreNotJudgedBySlots(t *testing.T) {
	for name, cmd := range commands {
		if (cmd.takes(1) || cmd.flags&noNode != 0) && new(plainSession).mustReadSlots(cmd, [][]byte{[]byte(name)}) {
			t.Errorf("%s is refused", name)
		}
	}
}
