package topology

import (
	"fmt"
	"testing"
)

func TestALostZonesPartnersAreSpreadOverTheOthers(t *testing.T) {
	const zones, each = 10, 10
	var nodes []Node
	zoneOf := map[NodeID]int{}
	for i := range zones * each {
		id := MakeID(0, i+1)
		nodes, zoneOf[id] = append(nodes, Node{ID: id, Zone: fmt.Sprint(i / each)}), i/each
	}
	trios := Trios(nodes)
	if len(trios) != zones*each/Seats {
		t.Fatalf("%d trios", len(trios))
	}
	var shared [zones][zones]int
	for _, trio := range trios {
		for i, id := range trio {
			a, b := zoneOf[id], zoneOf[trio[(i+1)%Seats]]
			if shared[min(a, b)][max(a, b)]++; a == b || shared[min(a, b)][max(a, b)] > 3 {
				t.Fatalf("zones %d and %d share too much: %v", a, b, shared)
			}
		}
	}
}
