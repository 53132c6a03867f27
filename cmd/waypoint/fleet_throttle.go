package main

import (
	"context"
	"errors"
	"time"

	"github.com/alecthomas/kong"
)

type fleetThrottleCmd struct {
	fleetNodesCmd
	For time.Duration `required:"" placeholder:"TIME" help:"How long to go on."`
}

// Run leaves the nodes running, also when it is interrupted.
func (c *fleetThrottleCmd) Run(ctx context.Context, command *kong.Context) error {
	if c.For <= 0 {
		return errors.New("--for must be positive")
	}
	c.Timeout = c.For
	return c.each(ctx, command.Selected().Name)
}
