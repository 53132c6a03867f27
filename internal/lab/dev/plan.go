package dev

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// The files in a cluster's directory, beside cluster.json and the nodes' own.
const (
	planFile       = "plan.json"
	conditionsFile = "conditions"
	lockFile       = "lock"
	endpointFile   = "endpoint.json"
	faultLog       = "faults.log"
	logDir         = "logs"
)

// The size of a new cluster, unless Options say otherwise.
const (
	DefaultRegions = 3
	DefaultNodes   = 3
)

var zones = [topology.Replicas]string{"a", "b", "c"}

// plan is the shape of a cluster. It outlasts the processes.
type plan struct {
	clusterfile.File
	Shards int `json:"shards"`
}

// CheckSize says why a cluster cannot have so many regions and nodes in each.
func CheckSize(regions, nodes int) error {
	switch most := len(clusterfile.TestRegions); {
	case regions < 1 || regions > most:
		return fmt.Errorf("--regions is %d, but must be from 1 to %d, the number of test regions", regions, most)
	case nodes < topology.Replicas:
		return fmt.Errorf("--nodes is %d, but a region needs at least %d, to keep each replica in its own zone", nodes, topology.Replicas)
	case nodes > maxNodes:
		return fmt.Errorf("--nodes is %d, but one machine has ports for at most %d a region", nodes, maxNodes)
	}
	return nil
}

// makePlan returns the plan of the cluster in o.Dir, or a new one.
func makePlan(o Options) (*plan, error) {
	p, err := readPlan(o.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(o.Dir, clusterfile.Name)); err == nil {
			return nil, fmt.Errorf("%s has a %s that is not a dev cluster's; use another --dir", o.Dir, clusterfile.Name)
		}
		p, err = newPlan(o)
	}
	if err != nil {
		return nil, err
	}
	regions := p.Regions()
	nodes := len(p.Nodes) / len(regions)
	if cmp.Or(o.Regions, len(regions)) != len(regions) || cmp.Or(o.Nodes, nodes) != nodes || cmp.Or(o.Shards, p.Shards) != p.Shards {
		return nil, fmt.Errorf("%s holds a cluster made with --regions %d --nodes %d --shards %d; keep those, or use another --dir",
			o.Dir, len(regions), nodes, p.Shards)
	}
	for i := range p.Nodes {
		p.Nodes[i].Dir = filepath.Join(o.Dir, p.Nodes[i].Name)
	}
	p.RTTms = clusterfile.TestRTTs(regions)
	if o.NoDelay {
		for _, row := range p.RTTms {
			for to := range row {
				row[to] = 0
			}
		}
	}
	return p, nil
}

func newPlan(o Options) (*plan, error) {
	regions, nodes := cmp.Or(o.Regions, DefaultRegions), cmp.Or(o.Nodes, DefaultNodes)
	if err := CheckSize(regions, nodes); err != nil {
		return nil, err
	}
	p := &plan{Shards: cmp.Or(o.Shards, clusterfile.DefaultShards(nodes))}
	if err := clusterfile.CheckShards(p.Shards); err != nil {
		return nil, err
	}
	for _, region := range clusterfile.TestRegions[:regions] {
		for i := range nodes {
			p.Nodes = append(p.Nodes, clusterfile.Node{Name: fmt.Sprintf("%s-%d", region, i+1), Region: region, Zone: zones[i%len(zones)]})
		}
	}
	return p, nil
}

func readPlan(dir string) (*plan, error) {
	var p plan
	path := filepath.Join(dir, planFile)
	if err := readJSON(path, &p); err != nil {
		return nil, err
	}
	if len(p.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	for _, n := range p.Nodes {
		// A wipe empties the directory of this name.
		if !filepath.IsLocal(n.Name) || filepath.Clean(n.Name) == "." {
			return nil, fmt.Errorf("%s names a node %q", path, n.Name)
		}
	}
	return &p, nil
}

func (p *plan) write(dir string) error {
	return writeJSON(filepath.Join(dir, planFile), p)
}

// serveArgs returns the flags by which a node finds its cluster.
func (p *plan) serveArgs(n clusterfile.Node) []string {
	return append(p.JoinArgs(n, p.Shards), "--dead-after", "10s")
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}
