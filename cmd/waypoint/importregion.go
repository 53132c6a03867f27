package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// region returns the one to write in. A row is cached if that region has no value for its key,
// and then replaces the older values of every region. So one that evicts is a last resort.
func (c *importCmd) region(ctx context.Context) (string, error) {
	_, m, r, err := c.clientOptions(ctx, c.Region)
	if err != nil {
		return "", err
	}
	s, err := c.survey(ctx)
	if err != nil {
		return "", err
	}
	asked := m.Regions[r]
	chosen := fullestRegion(s, asked)
	if chosen == asked {
		return asked.Name, nil
	}
	why := fmt.Sprintf("%s evicts, so an import there could replace values that %s still has", asked.Name, chosen.Name)
	if c.Region != "" {
		return "", fmt.Errorf("%s; use --region %s", why, chosen.Name)
	}
	fmt.Fprintf(os.Stderr, "%s; writing in %s\n", why, chosen.Name)
	return chosen.Name, nil
}

// fullestRegion returns the one that was asked for, unless it evicts and another that answers does not.
func fullestRegion(s *survey.Survey, asked *topology.Region) *topology.Region {
	evicts := func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Evicts }
	ready := func(n topology.Node) bool { return s.Reports[n.ID] != nil && s.Reports[n.ID].Ready }
	if !slices.ContainsFunc(asked.Nodes, evicts) {
		return asked
	}
	for _, r := range s.Map.Regions {
		if r != nil && !r.Closed && !r.Retired && slices.ContainsFunc(r.Nodes, ready) && !slices.ContainsFunc(r.Nodes, evicts) {
			return r
		}
	}
	return asked
}
