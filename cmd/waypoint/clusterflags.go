package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// clusterFlags say which cluster a command looks at or acts on.
type clusterFlags struct {
	Dir     string `xor:"where" placeholder:"D" help:"The directory of a dev cluster (default ${dev_dir})."`
	Cluster string `xor:"where" placeholder:"FILE" help:"A cluster.json that describes any cluster."`
	Addr    string `xor:"where" placeholder:"HOST:PORT" help:"The HTTP address of any one node."`
	Keys    string `env:"WAYPOINT_KEYS" placeholder:"DIR" help:"The cluster's keys, if it has any."`
}

func (f clusterFlags) path() string {
	return cmp.Or(f.Cluster, filepath.Join(cmp.Or(f.Dir, devDir), clusterfile.Name))
}

func (f clusterFlags) nodeAddr() string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(f.Addr, "https://"), "http://"), "/")
}

// addrs returns the HTTP addresses of nodes, those of some regions last.
func (f clusterFlags) addrs(last ...string) ([]string, error) {
	if f.Addr != "" {
		return []string{f.nodeAddr()}, nil
	}
	file, err := clusterfile.Read(f.path())
	if err != nil {
		return nil, fmt.Errorf("%w; name a running cluster with --dir, --cluster or --addr", err)
	}
	var first, rest []string
	for _, n := range file.Nodes {
		if slices.Contains(last, n.Region) {
			rest = append(rest, n.HTTP)
		} else {
			first = append(first, n.HTTP)
		}
	}
	return append(first, rest...), nil
}

// connect returns the cluster's map, and a way to ask its nodes.
func (f clusterFlags) connect(ctx context.Context) (survey.Asker, *topology.Map, error) {
	addrs, err := f.addrs("")
	if err != nil {
		return survey.Asker{}, nil, err
	}
	asker, err := survey.WithKeys(f.Keys)
	if err != nil {
		return asker, nil, err
	}
	m, err := asker.FindMap(ctx, addrs)
	return asker, m, err
}

func (f clusterFlags) survey(ctx context.Context) (*survey.Survey, error) {
	asker, m, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	return asker.Collect(ctx, m), nil
}

// administer runs a procedure against the cluster. It asks the nodes of the region to avoid last.
func (f clusterFlags) administer(avoid string, procedure func(*admin.Admin) error) error {
	return f.administerAvoiding([]string{avoid}, procedure)
}

func (f clusterFlags) administerAvoiding(avoid []string, procedure func(*admin.Admin) error) error {
	addrs, err := f.addrs(avoid...)
	if err != nil {
		return err
	}
	a, err := admin.New(addrs, f.Keys, os.Stdout)
	if err != nil {
		return err
	}
	return procedure(a)
}
