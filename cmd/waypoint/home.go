package main

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type homeCmd struct {
	Set    homeSetCmd    `cmd:"" help:"Decide the keys that begin with a prefix in one region."`
	List   homeListCmd   `cmd:"" help:"Show which region decides which keys."`
	Remove homeRemoveCmd `cmd:"" help:"Leave a prefix to the next shorter rule, or to the default."`
	Resume homeResumeCmd `cmd:"" help:"Let shards decide again after a loss of data."`
}

type homeSetCmd struct {
	clusterFlags
	Prefix string `arg:"" help:"The start of the keys, such as cart:eu:. An empty one sets the cluster's default."`
	Region string `arg:"" help:"The region. It must hold those keys."`
}

func (*homeSetCmd) Help() string {
	return `Conditional writes, counters, hashes, sets and scripts run in their key's home. From another region, each costs a round trip there. The keys may be in use while their home moves. Every region must answer.`
}

func (c *homeSetCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.SetHome(ctx, c.Prefix, c.Region) })
}

type homeListCmd struct{ clusterFlags }

func (c *homeListCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.ListHomes(ctx) })
}

type homeRemoveCmd struct {
	clusterFlags
	Prefix string `arg:"" help:"The rule's prefix."`
}

func (c *homeRemoveCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.RemoveHome(ctx, c.Prefix) })
}

type homeResumeCmd struct{ clusterFlags }

func (*homeResumeCmd) Help() string {
	return `A loss may have erased a hold that its owner still relies on, so a shard decides nothing after one. First wait until the longest hold has ended, and check any counter that must be exact. This command also moves the homes of regions that were retired with --gone.`
}

func (c *homeResumeCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.ResumeHomes(ctx) })
}
