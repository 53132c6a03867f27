package dev

import (
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

func (c *Cluster) findNode(name string) (int, error) {
	nodes := c.plan.Nodes
	i := slices.IndexFunc(nodes, func(n clusterfile.Node) bool { return n.Name == name })
	if i < 0 {
		return 0, fmt.Errorf("there is no node %q; they run from %s to %s", name, nodes[0].Name, nodes[len(nodes)-1].Name)
	}
	return i, nil
}

// findNodes resolves a node, a region, one region's zone ("us-east/a"), or
// that zone of every region ("a").
func (c *Cluster) findNodes(target string) (found []int, err error) {
	for i, n := range c.plan.Nodes {
		if slices.Contains([]string{n.Name, n.Region, n.Zone, n.Region + "/" + n.Zone, n.Region + "-" + n.Zone}, target) {
			found = append(found, i)
		}
	}
	if found == nil {
		first := c.plan.Nodes[0]
		return nil, fmt.Errorf("%q is no node (like %s), zone (like %s or %s/%s) or region (%s)",
			target, first.Name, first.Zone, first.Region, first.Zone, strings.Join(c.plan.Regions(), ", "))
	}
	return found, nil
}

// sides resolves the one or two arguments of a cut. A node that both name is on
// the smaller side, so that it can be cut from the rest of its own region.
func (c *Cluster) sides(args []string) (a, b []int, err error) {
	if a, err = c.findNodes(args[0]); err != nil {
		return nil, nil, err
	}
	if len(args) == 1 {
		for i := range c.members {
			b = append(b, i)
		}
	} else if b, err = c.findNodes(args[1]); err != nil {
		return nil, nil, err
	}
	if len(a) <= len(b) {
		b = slices.DeleteFunc(b, func(i int) bool { return slices.Contains(a, i) })
	} else {
		a = slices.DeleteFunc(a, func(i int) bool { return slices.Contains(b, i) })
	}
	if len(b) == 0 {
		return nil, nil, fmt.Errorf("no node is left on the other side of %q", args[0])
	}
	return a, b, nil
}
