package main

import (
	"context"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type restartCmd struct {
	clusterFlags
	Nodes    []string `arg:"" optional:"" name:"node" help:"The nodes to restart. The default is all."`
	Region   string   `placeholder:"NAME" help:"Only nodes of this region."`
	ByZone   bool     `help:"Restart a zone's nodes together."`
	Together bool     `help:"Restart every node at once, as a new peer protocol needs. Calls wait meanwhile."`
}

func (*restartCmd) Help() string {
	return `First every node checks its binary and settings, and none stops if any would not start again. Each node stops cleanly and executes its binary again, so one that was replaced on disk is picked up. On Linux it keeps its memory, and so replays no journal; docs/operate/runbook.md has the exceptions. Those that have run longest go first, so after an interruption this begins with the rest. If a node does not answer, the others are restarted and the command fails.`
}

func (c *restartCmd) Run(ctx context.Context) error {
	if c.Together && (len(c.Nodes) > 0 || c.Region != "" || c.ByZone) {
		return errors.New("--together restarts every node, so it takes no names, --region or --by-zone")
	} else if c.Together {
		return c.administer("", func(a *admin.Admin) error { return a.RestartAll(ctx) })
	}
	return c.administer("", func(a *admin.Admin) error { return a.Restart(ctx, c.Nodes, c.Region, c.ByZone) })
}
