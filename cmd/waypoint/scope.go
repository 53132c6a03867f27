package main

import (
	"context"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type scopeCmd struct {
	Add    scopeAddCmd    `cmd:"" help:"Keep the keys that begin with a prefix in some regions alone."`
	List   scopeListCmd   `cmd:"" help:"Show each prefix with its regions."`
	Remove scopeRemoveCmd `cmd:"" help:"Let every region keep a prefix again, or undo an add that was interrupted."`
}

type scopeAddCmd struct {
	clusterFlags
	Prefix  string `arg:"" help:"The start of the keys, such as eu:. No key may have it yet."`
	Regions string `arg:"" help:"The regions, with commas between them."`
}

func (*scopeAddCmd) Help() string {
	return `Any node still takes any key. From another region, a call costs a round trip to one of these, and gets TRYAGAIN while they are cut off. Every node that has replicas must be running.`
}

func (c *scopeAddCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.AddScope(ctx, c.Prefix, strings.Split(c.Regions, ",")) })
}

type scopeListCmd struct{ clusterFlags }

func (c *scopeListCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.ListScopes(ctx) })
}

type scopeRemoveCmd struct {
	clusterFlags
	Prefix string `arg:"" help:"The scope's prefix. It must have no keys left."`
}

func (c *scopeRemoveCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.RemoveScope(ctx, c.Prefix) })
}
