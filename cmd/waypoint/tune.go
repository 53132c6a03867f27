package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/daemon"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

type tuneCmd struct {
	clusterFlags
	Nodes       []string     `arg:"" optional:"" name:"node" help:"The nodes to change. The default is all."`
	Region      string       `placeholder:"NAME" help:"Only nodes of this region."`
	MemoryLimit *daemon.Size `placeholder:"SIZE" help:"The new memory limit."`
	Copies      *copyCap     `placeholder:"RATE" help:"The most that each node copies in a second, such as 20MB, or else paused or auto."`
}

func (*tuneCmd) Help() string {
	return `A change lasts until the node next starts, so put a new memory limit in its settings too. The cap on copies slows rebuilds, moves and returns from an absence, and their groups stay on two replicas for longer.`
}

func (c *tuneCmd) Run(ctx context.Context) error {
	t := control.Tuning{MemoryLimit: (*int64)(c.MemoryLimit), CopyCap: (*node.CopyCap)(c.Copies)}
	if t == (control.Tuning{}) {
		return errors.New("give --memory-limit or --copies")
	}
	return c.administer("", func(a *admin.Admin) error { return a.Tune(ctx, c.Nodes, c.Region, t) })
}

type copyCap node.CopyCap

func (c *copyCap) UnmarshalText(text []byte) error {
	var size daemon.Size
	switch word := string(text); {
	case word == "auto":
		*c = 0
	case word == "paused":
		*c = copyCap(node.CopiesPaused)
	case size.UnmarshalText(text) == nil && node.CopyCap(size) >= node.MinCopyCap:
		*c = copyCap(size)
	default:
		return fmt.Errorf("%q is not auto, paused or a size of at least %v", word, daemon.Size(node.MinCopyCap))
	}
	return nil
}
