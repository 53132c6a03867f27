package control

import "github.com/waypoint-cache/waypoint/internal/protocol/topology"

// stepHomes returns the table after a step of a change of homes; see topology.Homes.
func stepHomes(table *topology.Scopes, m *topology.Map, c Command) (*topology.Scopes, error) {
	switch {
	case c.Do == DoProposeHomes:
		return table.ProposeHomes(c.Home, m)
	case !table.MovingHomes():
		return table, nil
	case table.Changing():
		return nil, RefusedError(m.DescribeChange())
	}
	return table.CommitHomes(), nil
}
