package daemon

import (
	"context"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/host"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// membership gives a node its identity and its map.
type membership interface {
	// Join waits until the node has both. It ends early with ctx.
	Join(ctx context.Context) (topology.NodeID, *topology.Map, error)
	// Run gives h newer maps, and returns nil when ctx ends. An error stops the node.
	Run(ctx context.Context, h *host.Host) error
}

func (d *daemon) membership() (membership, error) {
	if d.cfg.Topology == "" {
		return nil, errors.New("--topology is not set")
	}
	return &mapFile{path: d.cfg.Topology, name: d.cfg.Name, log: d.log}, nil
}
