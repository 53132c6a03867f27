package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/waypoint-cache/waypoint/internal/host"
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
)

// mapFile is membership from a file that holds a topology.Map as JSON.
type mapFile struct {
	path, name string
	log        *slog.Logger
	text       []byte // as last read
}

func (f *mapFile) Join(context.Context) (topology.NodeID, *topology.Map, error) {
	var err error
	if f.text, err = os.ReadFile(f.path); err != nil {
		return 0, nil, fmt.Errorf("--topology: %w", err)
	}
	return f.parse()
}

// Run follows changes to the file.
func (f *mapFile) Run(ctx context.Context, h *host.Host) error {
	for ticks := time.Tick(250 * time.Millisecond); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		text, err := os.ReadFile(f.path)
		if err != nil || bytes.Equal(text, f.text) {
			continue
		}
		f.text = text
		id, m, err := f.parse()
		if err == nil && (id != h.ID() || m.Cluster != h.Map().Cluster || m.Shards != h.Map().Shards) {
			err = errors.New("the cluster, its number of shards and this node's ID cannot change")
		}
		if err != nil {
			f.log.Error("the new topology is ignored", "error", err)
		} else {
			h.SetMap(m)
		}
	}
}

func (f *mapFile) parse() (self topology.NodeID, m *topology.Map, err error) {
	m = new(topology.Map)
	if err = json.Unmarshal(f.text, m); err == nil && (m.Cluster == 0 || m.Shards < 1 || m.Shards > keyspace.Slots) {
		err = fmt.Errorf(`"cluster" must not be zero, and "shards" must be between 1 and %d`, keyspace.Slots)
	}
	for r, region := range m.Regions {
		if region == nil || err != nil {
			continue
		}
		err = checkRegion(stamp.Region(r), region, m.Shards)
		for _, n := range region.Nodes {
			if n.Name == f.name {
				self = n.ID
			}
		}
	}
	if err == nil && self == 0 {
		err = fmt.Errorf("no node has the --name %q", f.name)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("--topology %s: %w", f.path, err)
	}
	return self, m, nil
}

// checkRegion also makes the first placement, if the file gives none.
func checkRegion(r stamp.Region, region *topology.Region, shards int) (err error) {
	zones := map[topology.NodeID]string{}
	for _, n := range region.Nodes {
		if _, seen := zones[n.ID]; seen || n.ID < stamp.MaxRegions || n.ID.Region() != r {
			return fmt.Errorf("node %q needs an ID of its own, 8n+%d for some n from 1", n.Name, r)
		}
		zones[n.ID] = n.Zone
	}
	if region.Retired {
		return nil
	}
	if len(region.Groups) == 0 {
		if region.Groups, err = topology.Place(region.Nodes, shards); err != nil {
			return fmt.Errorf("region %q: %w", region.Name, err)
		}
	}
	if len(region.Groups) != shards {
		return fmt.Errorf("region %q has %d groups for %d shards", region.Name, len(region.Groups), shards)
	}
	for s, group := range region.Groups {
		used := map[string]bool{}
		for _, seat := range group {
			if zone, ok := zones[seat.Holder.Node]; ok {
				used[zone] = true
			}
		}
		if len(used) < topology.Seats {
			return fmt.Errorf("shard %d of region %q is not on %d of its nodes in different zones", s, region.Name, topology.Seats)
		}
	}
	return nil
}
