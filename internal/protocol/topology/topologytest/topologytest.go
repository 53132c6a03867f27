// Package topologytest makes maps for tests.
package topologytest

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// OneGroup returns the map of three nodes in one region, which hold one shard.
func OneGroup(t *testing.T) *topology.Map {
	region := &topology.Region{Name: "test", Version: 1}
	for i, zone := range []string{"a", "b", "c"} {
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), Zone: zone})
	}
	var err error
	if region.Groups, err = topology.Place(region.Nodes, 1); err != nil {
		t.Fatal(err)
	}
	m := &topology.Map{Cluster: 1, Shards: 1}
	m.Regions[0] = region
	return m
}
