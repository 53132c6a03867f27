package main

import (
	"context"
	"errors"
	"os"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

type importCmd struct {
	File string `arg:"" optional:"" help:"What \"waypoint export\" wrote (default: the standard input)."`
	clusterFlags
	Region      string `help:"The region to write in (default: that of --addr, or else the first; one that does not evict comes before those). The others get every row too."`
	UndoDeletes bool   `help:"Load an export that is over 45 s old into a cluster that has keys, or import while a region is out of touch, although that brings back what was deleted, expired, evicted or invalidated."`
	sourceFlags
}

func (*importCmd) Help() string {
	return `Each key keeps its deadline. An import replaces no value, and undoes no delete that is made while it runs, ` +
		`however long that is. Servers forget earlier deletes, so an export that began over 45 s ago loads only into a cluster with no keys, ` +
		`or with --undo-deletes.`
}

func (c *importCmd) Validate() error {
	switch {
	case c.From != "" && c.File != "":
		return errors.New("give a file or --from, not both")
	case c.From == "" && c.Match != "*":
		return errors.New("--match needs --from; to take part of a cluster, give it to the export")
	}
	return nil
}

func (c *importCmd) Run(ctx context.Context) error {
	input := os.Stdin
	if c.File != "" {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	region, s, err := c.regionToLoad(ctx, c.Region)
	if err != nil {
		return err
	}
	others, err := c.regionsToAsk(ctx, s, region)
	if err != nil {
		return err
	}
	return c.load(ctx, region, func(cache *client.Client, opts transfer.Region, progress func(client.Warmed)) (client.Warmed, error) {
		if err := c.awaitRegions(ctx, opts); err != nil {
			return client.Warmed{}, err
		}
		rows := c.admitted(ctx, opts, input)
		if c.From != "" {
			now, err := transfer.ClusterClock(ctx, opts)
			if err != nil {
				return client.Warmed{}, err
			}
			rows = transfer.Rows(func(sink transfer.Sink) error { return c.fromRedis(ctx, now, sink) })
		}
		return transfer.Import(ctx, cache, rows, others, progress)
	})
}
