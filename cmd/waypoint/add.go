package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type addCmd struct {
	clusterFlags
	Nodes []string `arg:"" name:"node" help:"The names of the nodes."`
}

func (*addCmd) Help() string {
	return `A node that is started with --join is added by itself. This waits until it has its share of the replicas, and ends a drain of it.`
}

func (c *addCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.Add(ctx, c.Nodes) })
}
