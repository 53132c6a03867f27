package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type recoverCmd struct {
	clusterFlags
	Region     string `arg:"" help:"The region."`
	AcceptLoss bool   `help:"Go ahead. Without this, it only says what it would do."`
}

func (*recoverCmd) Help() string {
	return `For groups that have lost two or three replicas for good, and for a region that has lost over half of its nodes. Writes that only those nodes held are lost. If the nodes can be started again with their disks, do that instead.`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.Recover(ctx, c.Region, c.AcceptLoss) })
}
