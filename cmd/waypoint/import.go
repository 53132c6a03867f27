package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/jsonrows"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

type importCmd struct {
	File string `arg:"" optional:"" help:"What \"waypoint export\" wrote (default: the standard input)."`
	clusterFlags
	Region  string `help:"The region to write in (default: the first). The others get every row too."`
	Offline bool   `help:"No client is using the cluster yet, so a file may take over a minute to load."`
	sourceFlags
}

func (*importCmd) Help() string {
	return `Each key keeps its deadline. An import replaces no value, and undoes no delete that is made while it runs. ` +
		`Servers remember deletes for a minute, so it stops reading a file after that long, unless --offline is given. ` +
		`It does bring back keys that were deleted before it began.`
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
	began := time.Now()
	cache, err := c.dial(ctx, c.Region)
	if err != nil {
		return err
	}
	defer cache.Close()
	var total client.Warmed
	progress := newProgress(time.Now())
	err = c.read(ctx, func(page []client.Row) error {
		since := began
		if c.Offline || c.From != "" { // a running source has had the deletes until now
			since = time.Now()
		}
		done, err := transfer.Import(ctx, cache, page, since)
		total = total.Plus(done)
		progress.show(warmed(total))
		return err
	})
	fmt.Println(progress.line(warmed(total)))
	if errors.Is(err, client.ErrBadID) && !c.Offline && c.From == "" {
		return fmt.Errorf("after a minute, rows could undo deletes made since the import began; "+
			"use --offline before clients start, or import smaller exports: %w", err)
	}
	return err
}

func (c *importCmd) read(ctx context.Context, sink transfer.Sink) error {
	if c.From != "" {
		return c.fromRedis(ctx, sink)
	}
	if c.File == "" {
		return transfer.FromRows(jsonrows.ReadExport(os.Stdin), sink)
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	return transfer.FromRows(jsonrows.ReadExport(file), sink)
}
