package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/lab/fleet"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

type fleetPauseCmd struct {
	fleetNodesCmd
	For time.Duration `placeholder:"TIME" help:"Resume them after this long."`

	Random bool          `group:"One after another" help:"Pause one random node of the whole cluster, or of those named, at each turn. It needs --start and --for."`
	Every  time.Duration `group:"One after another" default:"1s" help:"The time between turns."`
	During time.Duration `group:"One after another" default:"10s" help:"How long to go on."`
	Seed   uint64        `group:"One after another" help:"Draws the nodes. It must be the same on every host."`
}

func (c *fleetPauseCmd) Run(ctx context.Context) error {
	if c.Random {
		return c.takeTurns(ctx)
	}
	nodes, err := c.await(ctx)
	if err != nil || len(nodes) == 0 {
		return err
	}
	return c.pause(ctx, nodes...)
}

// pause resumes the nodes after --for, or when it is interrupted.
func (c *fleetPauseCmd) pause(ctx context.Context, nodes ...*fleet.Node) error {
	if err := c.act(ctx, "pause", nodes); err != nil || c.For == 0 {
		return err
	}
	ctxtime.Sleep(ctx, c.For)
	return c.act(context.WithoutCancel(ctx), "resume", nodes)
}

// takeTurns works out the same turns as every other host, and takes its own.
func (c *fleetPauseCmd) takeTurns(ctx context.Context) error {
	if c.Start == 0 || c.For <= 0 || c.Every < time.Millisecond || c.During <= 0 {
		return errors.New("--random needs the --start that all hosts share, a positive --for and --during, and an --every of 1ms or more")
	}
	plan, err := fleet.Open(c.Dir)
	if err != nil {
		return err
	}
	turns, err := plan.RandomTurns(c.Names, c.Seed)
	if err != nil {
		return err
	}
	if round := c.Every * time.Duration(len(turns)); c.During > round && c.For >= round {
		return fmt.Errorf("with %d nodes to draw from, one would still be paused when its next turn came", len(turns))
	}
	var all errgroup.Group
	for i := 0; c.Every*time.Duration(i) < c.During; i++ {
		at, node := c.startTime().Add(c.Every*time.Duration(i)), turns[i%len(turns)]
		switch {
		case node == nil:
		case time.Since(at) > c.Every:
			fmt.Printf("too late for the turn of %s at %s\n", node.Name, at.UTC().Format(time.RFC3339Nano))
		case ctxtime.Sleep(ctx, time.Until(at)):
			all.Go(func() error { return c.pause(ctx, node) })
		}
	}
	return errors.Join(all.Wait(), ctx.Err())
}
