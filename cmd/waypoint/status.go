package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// surveyFlags say which cluster to look at.
type surveyFlags struct {
	Dir     string `xor:"where" placeholder:"D" help:"The directory of a dev cluster (default ${dev_dir})."`
	Cluster string `xor:"where" placeholder:"FILE" help:"A cluster.json that describes any cluster."`
	Addr    string `xor:"where" placeholder:"HOST:PORT" help:"The HTTP address of any one node."`
	Keys    string `env:"WAYPOINT_KEYS" placeholder:"DIR" help:"The cluster's keys, if it has any."`
}

func (f surveyFlags) path() string {
	return cmp.Or(f.Cluster, filepath.Join(cmp.Or(f.Dir, devDir), clusterfile.Name))
}

// addrs returns the HTTP addresses of nodes, those of one region last.
func (f surveyFlags) addrs(last string) ([]string, error) {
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

func (f surveyFlags) survey(ctx context.Context) (*survey.Survey, error) {
	addrs, err := f.addrs("")
	if err != nil {
		return nil, err
	}
	asker, err := survey.WithKeys(f.Keys)
	if err != nil {
		return nil, err
	}
	m, err := asker.FindMap(ctx, addrs)
	if err != nil {
		return nil, err
	}
	return asker.Collect(ctx, m), nil
}

type statusCmd struct {
	surveyFlags
	Node  string `arg:"" optional:"" name:"addr" help:"The same as --addr."`
	All   bool   `help:"List every problem, even if that takes more than one screen."`
	JSON  bool   `name:"json" help:"Print JSON, with the lag between all regions and every group."`
	Check bool   `help:"Exit with status 1 unless the cluster is healthy."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	c.Addr = cmp.Or(c.Addr, c.Node)
	s, err := c.survey(ctx)
	if err != nil {
		return err
	}
	overview := s.Overview()
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(overview)
	} else {
		_, err = fmt.Print(overview.Text(c.All))
	}
	if c.Check && len(overview.Problems) > 0 {
		return fmt.Errorf("the cluster is %s", overview.Health())
	}
	return err
}
