package survey

import (
	"context"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// RegionAt returns the name of the region whose node answers at addr. The map
// cannot tell, since a node may be reached by other addresses than the one it advertises.
func (a Asker) RegionAt(ctx context.Context, addr string, m *topology.Map) (string, error) {
	report, err := a.Report(ctx, addr)
	if err != nil {
		return "", fmt.Errorf("ask the node at %s for its region: %w", addr, err)
	}
	for _, region := range m.Regions {
		if region != nil && !region.Retired && slices.ContainsFunc(region.Nodes, func(n topology.Node) bool { return n.Name == report.Name }) {
			return region.Name, nil
		}
	}
	return "", fmt.Errorf("the node at %s is in no open region", addr)
}

// ReportsIn returns those of region r's nodes that answer.
func (a Asker) ReportsIn(ctx context.Context, m *topology.Map, r stamp.Region) map[topology.NodeID]*Report {
	var alone topology.Map
	alone.Regions[r] = m.Regions[r]
	return a.Collect(ctx, &alone).Reports
}

// ServesAny reports whether a node has answered, and serves some replica.
func (r *Report) ServesAny() bool {
	return r != nil && slices.ContainsFunc(r.Replicas, func(held replica.Status) bool { return held.Serving })
}

// MapInForce returns the map by which region r serves. The node that gave m may be cut off, with
// an old table of scopes. One that serves a replica has heard of every finished change.
func (a Asker) MapInForce(ctx context.Context, m *topology.Map, r stamp.Region) (*topology.Map, error) {
	reports := a.ReportsIn(ctx, m, r)
	var newest topology.ScopesVersion
	for _, report := range reports {
		if report.Scopes.Version.After(newest) {
			newest = report.Scopes.Version
		}
	}
	for _, n := range m.Regions[r].Nodes {
		if !reports[n.ID].ServesAny() {
			continue
		}
		if theirs, err := a.FindMap(ctx, []string{n.HTTPAddr}); err == nil && !newest.After(theirs.Scopes.Current().Version) {
			return theirs, nil
		}
	}
	return nil, fmt.Errorf("no node that serves %s answers at its HTTP address with the newest table of scopes", Printable(m.Regions[r].Name))
}
