package gateway

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestReplicaSetsAskEachOtherInPairs(t *testing.T) {
	for _, zoneCount := range []int{3, 4, 10, 99} {
		var nodes []topology.Node
		zones := map[topology.NodeID]string{}
		for i := range 99 {
			n := topology.Node{ID: topology.NodeID((i + 1) * stamp.MaxRegions), Zone: fmt.Sprint(i % zoneCount)}
			nodes, zones[n.ID] = append(nodes, n), n.Zone
		}
		groups, err := topology.Place(nodes, 32)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range groups {
			for _, b := range groups {
				ours, theirs := holdersOf(a), holdersOf(b)
				for _, self := range ours {
					if partner := partnerOf(self, ours, theirs, zones); partnerOf(partner, theirs, ours, zones) != self {
						t.Fatalf("in %d zones, %d of %v asks %d of %v, which asks another", zoneCount, self, ours, partner, theirs)
					}
				}
			}
		}
	}
}
