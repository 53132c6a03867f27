package bench

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/clusterfile"
)

// region is a region under load.
type region struct {
	name       string
	generators []int // the indexes of those that load it
	// A region that this generator loads has entries, and any other has a link.
	entries []driver.Cache
	link    *link
}

// findRegions works out who loads which region, and connects to the servers of
// this generator's own.
func (g *generator) findRegions() error {
	peers := g.cfg.Generators
	names := g.cfg.Region
	for _, p := range peers {
		names = append(names, p.Region)
	}
	if len(names) == 0 {
		names = g.target.Cluster.Regions()
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if !slices.Contains(g.target.Cluster.Regions(), name) {
			return fmt.Errorf("the cluster has no region %q, only %q", name, g.target.Cluster.Regions())
		}
		r := &region{name: name}
		for i, p := range peers {
			if p.Region == name {
				r.generators = append(r.generators, i)
			}
		}
		if len(peers) == 0 {
			r.generators = []int{0}
		}
		g.regions = append(g.regions, r)
		if slices.Contains(r.generators, g.cfg.Index) {
			near := g.nodes(name, g.cfg.Near)
			if len(near) == 0 {
				return fmt.Errorf("no node of %s matches --near %q", name, g.cfg.Near)
			}
			var err error
			if r.entries, err = g.driver.Connect(near); err != nil {
				return err
			}
			g.own = append(g.own, r)
		}
	}
	return nil
}

// nodes returns those of a region that near names, or all if it is empty.
func (g *generator) nodes(region string, near []string) (nodes []clusterfile.Node) {
	for _, n := range g.target.Cluster.Nodes {
		host, _, _ := net.SplitHostPort(n.Addr)
		named := func(s string) bool { return s == n.Name || s == n.Zone || s == host }
		if n.Region == region && (len(near) == 0 || slices.ContainsFunc(near, named)) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (g *generator) otherRegion(from *region, rng *rand.Rand) *region {
	n := len(g.regions)
	return g.regions[(slices.Index(g.regions, from)+1+rng.IntN(n-1))%n]
}

func (g *generator) oneWay(from, to *region) time.Duration {
	return g.target.Cluster.RTT(from.name, to.name) / 2
}
