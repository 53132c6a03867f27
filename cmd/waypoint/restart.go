package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type restartCmd struct {
	clusterFlags
	Nodes  []string `arg:"" optional:"" name:"node" help:"The nodes to restart. The default is all."`
	Region string   `placeholder:"NAME" help:"Only nodes of this region."`
	ByZone bool     `help:"Restart a zone's nodes together."`
}

func (*restartCmd) Help() string {
	return `First every node checks its binary and settings, and none stops if any would not start again. Each node stops cleanly and executes its binary again, so one that was replaced on disk is picked up. Those that have run longest go first, so after an interruption this begins with the rest. If a node does not answer, the others are restarted and the command fails.`
}

func (c *restartCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.Restart(ctx, c.Nodes, c.Region, c.ByZone) })
}
