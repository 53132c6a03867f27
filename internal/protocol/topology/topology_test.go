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
	replicaSets := ReplicaSets(nodes)
	if len(replicaSets) != zones*each/Replicas {
		t.Fatalf("%d trios", len(replicaSets))
	}
	var shared [zones][zones]int
	for _, replicaSet := range replicaSets {
		for i, id := range replicaSet {
			a, b := zoneOf[id], zoneOf[replicaSet[(i+1)%Replicas]]
			if shared[min(a, b)][max(a, b)]++; a == b || shared[min(a, b)][max(a, b)] > 3 {
				t.Fatalf("zones %d and %d share too much: %v", a, b, shared)
			}
		}
	}
}
