package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
	if r := keeperIn(s, topology.Everywhere); r != nil && evicts(s, asked) {
		return r
	}
	return asked
}

func evicts(s *survey.Survey, r *topology.Region) bool {
	return slices.ContainsFunc(r.Nodes, func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Evicts })
}

// keeperIn returns a region of a set that answers and does not evict, or nil.
func keeperIn(s *survey.Survey, set topology.RegionSet) *topology.Region {
	ready := func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Ready }
	for i, r := range s.Map.Regions {
		if r != nil && set.Has(stamp.Region(i)) && !r.Closed && !r.Retired && slices.ContainsFunc(r.Nodes, ready) && !evicts(s, r) {
			return r
		}
	}
	return nil
}

// betterRegion returns one to write a scope's rows in, if they could otherwise be judged by a region
// that has evicted its values. From outside a scope, any of its regions may judge them.
func betterRegion(s *survey.Survey, writing string, set topology.RegionSet) *topology.Region {
	exposed := false
	for r := range s.Map.LiveIn(set) {
		region := s.Map.Regions[r]
		if region.Name == writing && !evicts(s, region) {
			return nil
		}
		exposed = exposed || evicts(s, region)
	}
	if !exposed {
		return nil
	}
	return keeperIn(s, set)
}

// sparingScopes yields the rows that have no betterRegion, and then an error if there were others.
func sparingScopes(s *survey.Survey, writing string, rows iter.Seq2[client.Row, error]) iter.Seq2[client.Row, error] {
	better := map[topology.RegionSet]*topology.Region{}
	for _, scope := range s.Map.Scopes.Current().List {
		if scope.Regions != topology.Everywhere {
			better[scope.Regions] = betterRegion(s, writing, scope.Regions)
		}
	}
	return func(yield func(client.Row, error) bool) {
		var leftOut error
		for row, err := range rows {
			r := better[s.Map.Scopes.Of([]byte(row.Key))]
			switch {
			case err != nil || r == nil:
				if !yield(row, err) {
					return
				}
			case leftOut == nil:
				leftOut = fmt.Errorf("keys such as %.100q were left out, since a region of their scope evicts, and they could replace "+
					"values that %s still has; all the others are done, so run this again with --region %[2]s", row.Key, r.Name)
			}
		}
		if leftOut != nil {
			yield(client.Row{}, leftOut)
		}
	}
}
