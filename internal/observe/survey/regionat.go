package survey

import (
	"context"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// RegionAt returns the name of the region whose node answers at addr. The map
// cannot tell, since a node may be reached by other addresses than the one it advertises.
func (a Asker) RegionAt(ctx context.Context, addr string, m *topology.Map) (string, error) {
	var report Report
	if err := a.get(ctx, addr, ReportPath, &report); err != nil {
		return "", fmt.Errorf("ask the node at %s for its region: %w", addr, err)
	}
	for _, region := range m.Regions {
		if region != nil && !region.Retired && slices.ContainsFunc(region.Nodes, func(n topology.Node) bool { return n.Name == report.Name }) {
			return region.Name, nil
		}
	}
	return "", fmt.Errorf("the node at %s is in no open region", addr)
}
