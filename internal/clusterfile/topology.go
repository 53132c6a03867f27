package clusterfile

import (
	"encoding/json"
	"fmt"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// DefaultShards suits regions of so many nodes: every trio gets at least four
// shards, so that there is something to move when a node is added.
func DefaultShards(nodes int) int { return max(12, 4*(nodes/topology.Seats)) }

// CheckShards says why a cluster cannot have so many shards.
func CheckShards(shards int) error {
	if shards < 1 || shards > keyspace.Slots {
		return fmt.Errorf("--shards is %d, but must be from 1 to %d", shards, keyspace.Slots)
	}
	return nil
}

// WriteTopology writes a file for "waypoint serve --topology" that founds a
// cluster on f's nodes.
func (f *File) WriteTopology(path string, cluster uint32, shards int) (err error) {
	m := topology.Map{Cluster: cluster, Shards: shards}
	for r, name := range f.Regions() {
		region := &topology.Region{Name: name, Version: 1, Founding: true}
		for _, n := range f.Nodes {
			if n.Region == name {
				id := topology.MakeID(stamp.Region(r), len(region.Nodes)+1)
				region.Nodes = append(region.Nodes, topology.Node{ID: id, Name: n.Name, Zone: n.Zone, Addr: n.Addr, PeerAddr: n.Peer, HTTPAddr: n.HTTP})
			}
		}
		if region.Groups, err = topology.Place(region.Nodes, shards); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		m.Regions[r] = region
	}
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}
