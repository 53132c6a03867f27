package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/secure"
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

// addrs returns the HTTP addresses of nodes, those of one region last.
func (f clusterFlags) addrs(last string) ([]string, error) {
	if f.Addr != "" {
		return []string{strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(f.Addr, "https://"), "http://"), "/")}, nil
	}
	file, err := clusterfile.Read(f.path())
	if err != nil {
		return nil, fmt.Errorf("%w; name a running cluster with --dir, --cluster or --addr", err)
	}
	var first, rest []string
	for _, n := range file.Nodes {
		if n.Region == last {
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

func (f clusterFlags) findMap(ctx context.Context) (*topology.Map, error) {
	_, m, err := f.connect(ctx)
	return m, err
}

func (f clusterFlags) survey(ctx context.Context) (*survey.Survey, error) {
	asker, m, err := f.connect(ctx)
	if err != nil {
		return nil, err
	}
	return asker.Collect(ctx, m), nil
}

// adminTimeout allows a node to survey a region and then call its leader.
const adminTimeout = 8 * time.Second

// administer runs a procedure against the cluster. It asks one node for as long
// as that answers, and those of the region to avoid last.
func (f clusterFlags) administer(avoid string, procedure func(*admin.Admin) error) error {
	addrs, err := f.addrs(avoid)
	if err != nil {
		return err
	}
	client, err := secure.HTTPClient(f.Keys, secure.AdminPasswordFile)
	if err != nil {
		return fmt.Errorf("--keys: %w", err)
	}
	client.Timeout = adminTimeout
	do := func(ctx context.Context, c control.Command) (out control.Outcome, err error) {
		for range addrs {
			err = control.Post(ctx, client, "http://"+addrs[0]+control.AdminPath, c, &out)
			if err != nil && f.Keys == "" && strings.Contains(err.Error(), "HTTPS server") {
				return out, control.RefusedError("this cluster is in secure mode; pass --keys DIR")
			}
			if _, refused := errors.AsType[control.RefusedError](err); err == nil || refused {
				break
			}
			err, addrs = fmt.Errorf("%s: %w", addrs[0], err), append(addrs[1:], addrs[0])
		}
		return out, err
	}
	return procedure(&admin.Admin{Do: do, Out: os.Stdout})
}
