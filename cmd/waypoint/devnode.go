package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/runtime/daemon"
)

// devNodeCmd is "serve" with a dev cluster's delays, cuts and clock. It is a
// command apart so that no setting can bring those to a production node.
type devNodeCmd struct {
	serveCmd
	ClusterDir string `required:"" help:"The directory of the dev cluster."`
}

func (c *devNodeCmd) Run(ctx context.Context) error {
	network, err := dev.Attach(c.ClusterDir, c.Name, c.Listen, c.PeerListen, c.HTTPListen)
	if err != nil {
		return err
	}
	return c.run(ctx, daemon.Hooks{WallClock: network.Now, Dial: network.Dial, WrapListener: network.Listen})
}
