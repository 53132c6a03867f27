package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// region returns the one to write in. A row is cached if that region has no value for its key,
// and then replaces the older values of every region. So one that evicts is a last resort.
func (c *importCmd) region(ctx context.Context) (string, *survey.Survey, error) {
	_, m, r, err := c.clientOptions(ctx, c.Region)
	if err != nil {
		return "", nil, err
	}
	s, err := c.survey(ctx)
	if err != nil {
		return "", nil, err
	}
	asked := m.Regions[r]
	chosen := fullestRegion(s, asked)
	if chosen == asked {
		return asked.Name, s, nil
	}
	why := fmt.Sprintf("%s evicts, so an import there could replace values that %s still has", asked.Name, chosen.Name)
	if c.Region != "" {
		return "", nil, fmt.Errorf("%s; use --region %s", why, chosen.Name)
	}
	fmt.Fprintf(os.Stderr, "%s; writing in %s\n", why, chosen.Name)
	return chosen.Name, s, nil
}

// fullestRegion returns the one that was asked for, unless it evicts and another that answers does not.
func fullestRegion(s *survey.Survey, asked *topology.Region) *topology.Region {
	if all := keepers(s); len(all) > 0 && evicts(s, asked) {
		return all[0]
	}
	return asked
}

func evicts(s *survey.Survey, r *topology.Region) bool {
	return r != nil && slices.ContainsFunc(r.Nodes, func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Evicts })
}

// keepers returns the regions that answer, and do not evict.
func keepers(s *survey.Survey) (all []*topology.Region) {
	ready := func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Ready }
	for _, r := range s.Map.Regions {
		if r != nil && !r.Closed && !r.Retired && slices.ContainsFunc(r.Nodes, ready) && !evicts(s, r) {
			all = append(all, r)
		}
	}
	return all
}

// otherKeepers returns the regions that may have values which the writing one cannot show. It may have
// copied its shards from a region that evicts, or leave a scope's keys to one.
func (c *importCmd) otherKeepers(ctx context.Context, s *survey.Survey, writing string) (others []transfer.Region, err error) {
	if !slices.ContainsFunc(s.Map.Regions[:], func(r *topology.Region) bool { return evicts(s, r) }) {
		return nil, nil
	}
	for _, r := range keepers(s) {
		if r.Name == writing {
			continue
		}
		opts, _, _, err := c.clientOptions(ctx, r.Name)
		if err != nil {
			return nil, err
		}
		others = append(others, opts)
	}
	// Without the flag, the writing region remembers each eviction since the export.
	for _, r := range s.Map.Regions {
		if !c.UndoDeletes || !evicts(s, r) || r.Closed || r.Retired {
			continue
		}
		opts, _, number, err := c.clientOptions(ctx, r.Name)
		if err != nil {
			return nil, err
		}
		for replica := range topology.Replicas {
			opts.HolderOf = holderIn(s, number, replica)
			others = append(others, opts)
		}
	}
	return others, nil
}

// holderIn returns the HolderOf for one of a region's replicas, since each evicts by itself.
func holderIn(s *survey.Survey, r stamp.Region, replica int) func(key string) string {
	return func(key string) string {
		id := s.Map.Group(r, s.Map.ShardOf([]byte(key)))[replica].Holder.Node
		if n, known := s.Map.Node(id); known && s.Reports[id] != nil && s.Reports[id].Ready {
			return n.Addr
		}
		return ""
	}
}
