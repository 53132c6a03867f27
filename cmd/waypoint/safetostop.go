package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type safeToStopCmd struct {
	clusterFlags
	Nodes []string `arg:"" name:"node" help:"The nodes that would stop together."`
}

func (*safeToStopCmd) Help() string {
	return `The exit status is 0 if every group of these nodes keeps two other replicas that serve and hear each other. Nothing is reserved, so let one script at a time stop nodes.`
}

func (c *safeToStopCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.SafeToStop(ctx, c.Nodes) })
}
