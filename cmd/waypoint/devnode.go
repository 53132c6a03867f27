package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/waypoint-cache/waypoint/internal/daemon"
	"github.com/waypoint-cache/waypoint/internal/daemon/settings"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

// devNodeCmd is "serve" with a dev cluster's delays, cuts and clock. It is a
// command apart so that no setting can bring those to a production node.
type devNodeCmd struct {
	serveCmd
	ClusterDir string `required:"" help:"The directory of the dev cluster."`
}

// BeforeResolve lets unknown variables pass, since a developer's shell also has the application's.
func (*devNodeCmd) BeforeResolve(ctx *kong.Context) error { return settings.Resolve(ctx, "config") }

func (c *devNodeCmd) Run(ctx context.Context) error {
	if c.Check {
		return c.check()
	}
	network, err := dev.Attach(c.ClusterDir, c.Name, c.Listen, c.PeerListen, c.HTTPListen)
	if err != nil {
		return err
	}
	return c.run(ctx, daemon.Hooks{WallClock: network.Now, Dial: network.Dial, WrapListener: network.Listen})
}
