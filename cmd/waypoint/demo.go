package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/demo"
)

type demoCmd struct {
	Port int `default:"7001" help:"The first port to try. Those that are taken are skipped."`
}

func (c *demoCmd) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "waypoint-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	slog.SetLogLoggerLevel(slog.LevelWarn)
	fmt.Printf("Starting %d regions of %d servers, with real delays between the regions.\n", demo.Regions, dev.DefaultNodes)
	cluster, err := startDev(ctx, dev.Options{Dir: dir, Regions: demo.Regions, Port: c.Port})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	return demo.Run(ctx, cluster, os.Stdout)
}
