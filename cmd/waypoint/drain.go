package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type drainCmd struct {
	clusterFlags
	Nodes []string `arg:"" name:"node" help:"The names of the nodes. Naming them together moves less than one at a time."`
}

func (*drainCmd) Help() string {
	return `A drained node leaves the cluster once it is stopped, and is still drained if it comes back. The replicas of a node that is down are rebuilt at once. The drain goes on if this command is interrupted; "waypoint add" takes it back.`
}

func (c *drainCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.Drain(ctx, c.Nodes) })
}
