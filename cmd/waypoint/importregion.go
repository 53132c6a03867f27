package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

var errEvicts = errors.New("evicts, so rows that are loaded there could replace values")

// regionToLoad returns the one to write in. A row is cached if that region has no value for its key,
// and then replaces the older values of every region. So one that evicts is a last resort.
func (f clusterFlags) regionToLoad(ctx context.Context, named string) (string, *survey.Survey, error) {
	_, m, r, err := f.clientOptions(ctx, named)
	if err != nil {
		return "", nil, err
	}
	s, err := f.survey(ctx)
	if err != nil {
		return "", nil, err
	}
	asked := m.Regions[r]
	chosen := fullestRegion(s, asked)
	if chosen == asked {
		return asked.Name, s, nil
	}
	why := fmt.Errorf("%s %w that %s still has", asked.Name, errEvicts, chosen.Name)
	if named != "" {
		return "", nil, fmt.Errorf("%w; use --region %s", why, chosen.Name)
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

func hasHoles(s *survey.Survey, r *topology.Region) bool {
	return evicts(s, r) || r != nil && slices.ContainsFunc(r.Nodes, func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Holes })
}

// keepers returns the regions that answer, and do not evict.
func keepers(s *survey.Survey) (all []*topology.Region) {
	ready := func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Ready }
	for _, r := range s.Map.Regions {
		if r.TakesClients() && slices.ContainsFunc(r.Nodes, ready) && !evicts(s, r) {
			all = append(all, r)
		}
	}
	return all
}

// regionsToAsk returns those that may have values which the node that gets a row cannot show. Its region may
// have copied its shards from one that evicts, or leave a scope's keys to one. It may even be of such a
// region, if it has a dead node's address, so the writing region is asked too, about the keys that it keeps.
func (c *importCmd) regionsToAsk(ctx context.Context, s *survey.Survey, writing string) (others []transfer.Region, err error) {
	if !slices.ContainsFunc(s.Map.Regions[:], func(r *topology.Region) bool { return hasHoles(s, r) }) {
		return nil, nil
	}
	for _, r := range keepers(s) {
		opts, _, _, err := c.clientOptions(ctx, r.Name)
		if err != nil {
			return nil, err
		}
		if r.Name == writing {
			opts.Skips = func(key string) bool { return !s.Map.Scopes.Of([]byte(key)).Has(opts.Number) }
		}
		others = append(others, opts)
	}
	for _, r := range s.Map.Regions {
		if !hasHoles(s, r) || !r.TakesClients() {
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
