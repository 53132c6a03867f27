package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type initCmd struct {
	Addr string `required:"" placeholder:"HOST:PORT" help:"The HTTP address of one node of the first region."`
	Keys string `env:"WAYPOINT_KEYS" placeholder:"DIR" help:"The cluster's keys, if it has any."`
}

func (*initCmd) Help() string {
	return `Run this once, after starting the first region's nodes with "waypoint serve". It waits until that region serves. Add each further region with "waypoint region add". It changes nothing if the node can reach an existing cluster. Keep it out of start-up scripts: nodes that come back empty while cut off from their cluster would found a second one.`
}

func (c *initCmd) Run(ctx context.Context) error {
	return clusterFlags{Addr: c.Addr, Keys: c.Keys}.administer("", func(a *admin.Admin) error { return a.Init(ctx) })
}
