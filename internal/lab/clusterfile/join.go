package clusterfile

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// DefaultShards suits regions of so many nodes: every replica set gets at least four
// shards, so that there is something to move when a node is added.
func DefaultShards(nodes int) int { return max(12, 4*(nodes/topology.Replicas)) }

// CheckShards says why a cluster cannot have so many shards.
func CheckShards(shards int) error {
	if shards < 1 || shards > keyspace.Slots {
		return fmt.Errorf("--shards is %d, but must be from 1 to %d", shards, keyspace.Slots)
	}
	return nil
}

// Founds reports whether a node is the first of its region.
func (f *File) Founds(n Node) bool {
	return f.Nodes[slices.IndexFunc(f.Nodes, func(o Node) bool { return o.Region == n.Region })].Name == n.Name
}

// JoinArgs returns the flags of "waypoint serve" by which f's nodes form one
// cluster. Each region's first node founds it, and calls the other founders.
// Every node calls one node in each of three zones of its own region.
func (f *File) JoinArgs(n Node, shards int) []string {
	var regions, zones, founders, near []string
	count := 0
	for _, other := range f.Nodes {
		if !slices.Contains(regions, other.Region) {
			regions, founders = append(regions, other.Region), append(founders, other.Peer)
		}
		if other.Region != n.Region {
			continue
		}
		count++
		if len(zones) < topology.Replicas && !slices.Contains(zones, other.Zone) {
			zones, near = append(zones, other.Zone), append(near, other.Peer)
		}
	}
	if n.Peer != near[0] {
		return []string{"--join", strings.Join(near, ",")}
	}
	return []string{
		"--join", strings.Join(append(founders, near[1:]...), ","),
		"--expect", strconv.Itoa(count), "--shards", strconv.Itoa(shards),
	}
}
