package main

import (
	"context"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

type regionCmd struct {
	Add    regionAddCmd    `cmd:"" help:"Let a new region's nodes join, or open a closed one again, and wait until it has every write."`
	Retire regionRetireCmd `cmd:"" help:"End a region for good, so that nothing is kept for it."`
}

type regionAddCmd struct {
	clusterFlags
	Name  string `arg:"" help:"The --region of the new nodes."`
	Homed bool   `xor:"others" help:"Keys with no rule of 'waypoint home' stay homed: they take decisions, and only their home writes them."`
	Free  bool   `xor:"others" help:"Those keys become free: every region writes them, and they take no decisions."`
}

func (*regionAddCmd) Help() string {
	return `In a cluster of one region, every key takes decisions. If it has made any, its second region needs --homed or --free.`
}

func (c *regionAddCmd) Run(ctx context.Context) error {
	others := admin.Unchosen
	if c.Homed {
		others = admin.StayHomed
	} else if c.Free {
		others = admin.BecomeFree
	}
	return c.administer(c.Name, func(a *admin.Admin) error { return a.AddRegion(ctx, c.Name, others) })
}

type regionRetireCmd struct {
	clusterFlags
	Names         []string `arg:"" name:"name" help:"The region. With --gone, every region that is gone."`
	Gone          bool     `help:"Do not wait for its last writes: it will not be back, and they may be lost."`
	AbandonScopes bool     `help:"With --gone, also give up the keys of scopes that have no other region."`
	AcceptLoss    bool     `help:"With --gone, let shards that lack its last writes drop all their older values. They wait until then."`
}

func (*regionRetireCmd) Help() string {
	return `Move clients away first. This waits until the region takes no writes, closes it to clients, and waits until the others hold its last ones; its nodes then exit. Every other region must answer, and every node of this one that has replicas. Until the nodes exit, "waypoint region add" opens the region again; after that it cannot be undone.`
}

func (c *regionRetireCmd) Run(ctx context.Context) error {
	switch {
	case c.Gone:
	case c.AbandonScopes:
		return errors.New("--abandon-scopes is only for a region that is --gone")
	case c.AcceptLoss:
		return errors.New("--accept-loss is only for a region that is --gone")
	case len(c.Names) > 1:
		return errors.New("retire regions one at a time, unless they are --gone")
	}
	return c.administerAvoiding(c.Names, func(a *admin.Admin) error {
		if c.Gone {
			return a.RetireGone(ctx, admin.Gone{Regions: c.Names, AbandonScopes: c.AbandonScopes, AcceptLoss: c.AcceptLoss})
		}
		return a.RetireRegion(ctx, c.Names[0])
	})
}
