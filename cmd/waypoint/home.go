package main

import (
	"context"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type homeCmd struct {
	Set    homeSetCmd    `cmd:"" help:"Write and decide the keys that begin with a prefix in one region, or in each for itself."`
	Free   homeFreeCmd   `cmd:"" help:"Let every region write the keys of a prefix, which then take no decisions."`
	List   homeListCmd   `cmd:"" help:"Show which keys have a home, and where."`
	Remove homeRemoveCmd `cmd:"" help:"Leave a prefix to the next shorter rule, or to the default."`
	Resume homeResumeCmd `cmd:"" help:"Let shards decide again after a loss of data."`
}

type homeSetCmd struct {
	clusterFlags
	Prefix     string `arg:"" help:"The start of the keys, such as cart:eu:. An empty one sets the cluster's default."`
	Region     string `arg:"" optional:"" help:"The region. It must hold those keys."`
	EachRegion bool   `help:"In place of a region: each decides keys of its own, and sends them nowhere. One name is then a separate key in each region. No key may have the prefix yet."`
}

func (*homeSetCmd) Help() string {
	return `Conditional writes, counters, hashes, sets and scripts need their key to have a home, unless the cluster has one region. Every write of such a key is made there, and every region reads it. The keys may be in use meanwhile. Every region must answer.`
}

func (c *homeSetCmd) Validate() error {
	if c.EachRegion == (c.Region != "") {
		return errors.New("give either a region or --each-region")
	}
	return nil
}

func (c *homeSetCmd) Run(ctx context.Context) error {
	if c.EachRegion {
		return c.administer("", func(a *admin.Admin) error { return a.DecideInEachRegion(ctx, c.Prefix) })
	}
	return c.administer("", func(a *admin.Admin) error { return a.SetHome(ctx, c.Prefix, c.Region) })
}

type homeFreeCmd struct {
	clusterFlags
	Prefix string `arg:"" help:"The start of the keys. It may be longer than a prefix that has a home. An empty one sets the cluster's default."`
}

func (c *homeFreeCmd) Run(ctx context.Context) error {
	return c.administer("", func(a *admin.Admin) error { return a.FreeKeys(ctx, c.Prefix) })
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
