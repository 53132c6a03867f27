package server

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

var errNoRegion = fmt.Errorf("%w the node has yet to join its region", gateway.ErrTryAgain)

// wpRegion names this node's region, and that of the node at an address. A client whose
// first server is down learns from it whether this one may answer plain commands instead.
// In a cluster of one region, every address is of that region, under whatever name.
func (c *conn) wpRegion(args [][]byte) error {
	m := c.host.Map()
	own := m.Regions[c.host.ID().Region()]
	if own == nil {
		return errNoRegion
	}
	c.out = resp.AppendBulk(resp.AppendArray(c.out, 2), own.Name)
	var serving []*topology.Region
	for _, r := range m.Regions {
		if r != nil && !r.Retired {
			serving = append(serving, r)
		}
	}
	for _, r := range serving {
		if len(serving) == 1 || slices.ContainsFunc(r.Nodes, func(n topology.Node) bool { return n.Addr == string(args[1]) }) {
			c.out = resp.AppendBulk(c.out, r.Name)
			return nil
		}
	}
	c.out = c.version.AppendNull(c.out)
	return nil
}
