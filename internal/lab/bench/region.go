package bench

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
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
			if err := g.connect(r); err != nil {
				return err
			}
			g.own = append(g.own, r)
		}
	}
	return nil
}

// fewEntries is enough nodes, on different machines, for one to be up.
const fewEntries = 3

// connect gives r its entries: the near nodes, or others if none of those answers.
func (g *generator) connect(r *region) (err error) {
	near := g.nodes(r.name, g.cfg.Near)
	if len(near) == 0 {
		return fmt.Errorf("no node of %s matches --near %q", r.name, g.cfg.Near)
	}
	r.entries, err = g.driver.Connect(near)
	if far := g.farNodes(r.name); err != nil && len(far) > 0 {
		g.warn("near nodes out of reach", fmt.Sprintf("enters through others: %v", err))
		r.entries, err = g.driver.Connect(g.spread(far, fewEntries))
	}
	return err
}

// farNodes returns those of a region that are not near.
func (g *generator) farNodes(region string) []clusterfile.Node {
	near := g.nodes(region, g.cfg.Near)
	return slices.DeleteFunc(g.nodes(region, nil), func(n clusterfile.Node) bool { return slices.Contains(near, n) })
}

// spread picks up to n nodes that are far apart in the list, and so on different
// machines. Each generator picks others.
func (g *generator) spread(nodes []clusterfile.Node, n int) (picked []clusterfile.Node) {
	n = min(n, len(nodes))
	for i := range n {
		picked = append(picked, nodes[(g.cfg.Index+i*len(nodes)/n)%len(nodes)])
	}
	return picked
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
