package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

// devDir is where "waypoint dev" keeps a cluster, and where other commands
// look for it, unless --dir says otherwise.
const devDir = ".waypoint"

type devCmd struct {
	Regions *int     `placeholder:"R" help:"How many of the six test regions to start (default 3)."`
	Nodes   *int     `placeholder:"N" help:"Nodes in each region (default 3)."`
	Dir     string   `placeholder:"D" default:"${dev_dir}" help:"Where data, logs and cluster.json go (default ${dev_dir}). A cluster that is there starts again."`
	NoDelay bool     `help:"Leave out the delays between regions."`
	Port    int      `default:"7001" help:"The first port to try. Those that are taken are skipped."`
	Shards  int      `placeholder:"S" help:"Shards of the key space (default 12, or 4 for every three nodes of a region)."`
	Keys    string   `env:"WAYPOINT_KEYS" placeholder:"DIR" help:"Run in secure mode, with keys made by 'waypoint keys'."`
	Serve   []string `arg:"" optional:"" name:"serve-flags" help:"After --, more flags of 'waypoint serve' for every node."`
}

func (c *devCmd) Run(ctx context.Context) error {
	if err := dev.CheckSize(*cmp.Or(c.Regions, new(dev.DefaultRegions)), *cmp.Or(c.Nodes, new(dev.DefaultNodes))); err != nil {
		return err
	}
	began := time.Now()
	cluster, err := startDev(ctx, dev.Options{
		Dir: c.Dir, Regions: *cmp.Or(c.Regions, new(0)), Nodes: *cmp.Or(c.Nodes, new(0)), Shards: c.Shards,
		NoDelay: c.NoDelay, Port: c.Port, Keys: c.Keys, ServeArgs: c.Serve,
	})
	if ctx.Err() != nil && err != nil {
		return nil // it was asked to stop before it was up
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	file := cluster.File()
	fmt.Printf("%d nodes serve, after %v.\n\n", len(file.Nodes), time.Since(began).Round(100*time.Millisecond))
	for _, region := range file.Regions() {
		addrs := file.Addrs(region)
		fmt.Printf("  %-13s %s ... %s\n", region, addrs[0], addrs[len(addrs)-1])
	}
	scheme := "http"
	if c.Keys != "" {
		scheme = "https"
	}
	fmt.Printf("\n  status page   %s://%s/\n  every node    %s\n\nPress Ctrl-C to stop.\n", scheme, file.Nodes[0].HTTP, filepath.Join(c.Dir, clusterfile.Name))
	<-ctx.Done()
	return nil
}

// startDev starts a cluster whose nodes run this very binary.
func startDev(ctx context.Context, o dev.Options) (_ *dev.Cluster, err error) {
	if o.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	o.Log = slog.Default()
	return dev.Start(ctx, o)
}
