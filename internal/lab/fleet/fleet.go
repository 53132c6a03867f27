// Package fleet runs one host's part of a cluster that spans a list of hosts.
//
// Every host is given the same list and its own place in it, and works out from
// those the names, ports and zones of all nodes. Nothing here reaches another
// host, and nothing but the nodes keeps running: the operator's own tool runs
// the same command on each.
package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

const planFile = "fleet.json"

// Plan is what a host was told to run. It is kept in Dir.
type Plan struct {
	Hosts []Host `json:"hosts"`
	// Index is this host's place in Hosts.
	Index int `json:"index"`
	// Port is the first of the nodes' ports. The load generator takes the one before.
	Port int `json:"port"`
	// Shards may be zero, for a number that suits the largest region.
	Shards int `json:"shards"`
	// Dir holds the nodes' data, Logs their output, and Keys what "waypoint keys" made.
	Dir  string `json:"dir"`
	Logs string `json:"logs"`
	Keys string `json:"keys"`
	// ServeArgs are more flags of "waypoint serve".
	ServeArgs []string `json:"serve_args"`
}

func (p *Plan) path(name string) string { return filepath.Join(p.Dir, name) }

// Open reads the Plan that was saved in dir.
func Open(dir string) (*Plan, error) {
	data, err := os.ReadFile(filepath.Join(dir, planFile))
	if err != nil {
		return nil, fmt.Errorf(`"waypoint fleet start" has not used %s: %w`, dir, err)
	}
	var p Plan
	if err := json.Unmarshal(data, &p); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, planFile), err)
	}
	p.Dir = dir
	return &p, p.check()
}

// Save checks the Plan, and writes it and the whole cluster's cluster.json to Dir.
func (p *Plan) Save() error {
	if err := p.check(); err != nil {
		return err
	}
	cluster := p.cluster()
	if p.Shards == 0 {
		for _, region := range cluster.Regions() {
			p.Shards = max(p.Shards, clusterfile.DefaultShards(len(cluster.Addrs(region))))
		}
	}
	if err := clusterfile.CheckShards(p.Shards); err != nil {
		return err
	}
	switch old, err := Open(p.Dir); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !slices.Equal(old.Hosts, p.Hosts) || old.Index != p.Index || old.Port != p.Port || old.Shards != p.Shards:
		return fmt.Errorf("%s holds nodes of another list of hosts, or another --index, --port or --shards; stop them and remove it, or use another --dir", p.Dir)
	}
	p.Logs = cmp.Or(p.Logs, p.path("logs"))
	data, err := json.MarshalIndent(p, "", "  ")
	if err := errors.Join(err, os.MkdirAll(p.Dir, 0o755), os.MkdirAll(p.Logs, 0o755)); err != nil {
		return err
	}
	return errors.Join(cluster.Write(p.path(clusterfile.Name)), renameio.WriteFile(p.path(planFile), data, 0o644))
}

// Select returns this host's nodes: all of them, or those among names. A name
// may be of a node, a host or a region. It may be elsewhere, so that one command
// can go to every host.
func (p *Plan) Select(names []string) ([]*Node, error) {
	nodes, err := p.named(names)
	return slices.DeleteFunc(nodes, (*Node).elsewhere), err
}

func (n *Node) elsewhere() bool { return n.Zone != n.plan.Hosts[n.plan.Index].Name }

// named is Select over the whole cluster.
func (p *Plan) named(names []string) (nodes []*Node, err error) {
	known := map[string]bool{}
	for _, h := range p.Hosts {
		known[h.Name], known[h.Region] = true, true
	}
	for _, n := range p.cluster().Nodes {
		known[n.Name] = true
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return name == n.Name || name == n.Zone || name == n.Region }) {
			nodes = append(nodes, &Node{n, p})
		}
	}
	for _, name := range names {
		if !known[name] {
			return nil, fmt.Errorf("%q is no node, host or region of this cluster", name)
		}
	}
	return nodes, nil
}
