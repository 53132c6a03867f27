package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

type fillCmd struct {
	clusterFlags
	Region string         `help:"The region to write in (default: that of --addr, or else the first; one that does not evict comes before those). The others get every row too."`
	TTL    time.Duration  `help:"How long each value lives (default: for ever)."`
	Age    *time.Duration `help:"How far the rows may be behind the primary database as this starts (default: as far as a standby may be, so that rows which changed in the last minute are skipped)."`

	ReplaceEvicted bool `help:"Write in a region that evicts, as when it is cut off, although rows may then replace values that only other regions still have."`
}

func (*fillCmd) Help() string {
	return `Each line of the standard input is {"key": "fare:1", "value": "399"}, and may have "rev" and "group". ` +
		`A value that is not a string is stored as JSON. A row is skipped if its key was written, or its group invalidated, ` +
		`after the rows were read. They must be under a minute old as it starts, and may take any time to load.`
}

// defaultAge allows for a query that begins just before this command does.
const defaultAge = 5 * time.Second

func (c *fillCmd) Run(ctx context.Context) error {
	started := time.Now()
	age, err := c.age()
	if err != nil {
		return err
	}
	region := c.Region
	if !c.ReplaceEvicted {
		if region, _, err = c.regionToLoad(ctx, region); errors.Is(err, errEvicts) {
			return fmt.Errorf("%w, or accept that with --replace-evicted", err)
		} else if err != nil {
			return err
		}
	}
	return c.load(ctx, region, func(cache *client.Client, _ transfer.Region, progress func(client.Warmed)) (client.Warmed, error) {
		opts := client.WarmOptions{TTL: c.TTL, Age: age + time.Since(started), Progress: progress}
		if c.Age == nil && opts.Age < time.Minute { // older rows are refused
			opts.Age, opts.From = 0, client.AnyCopy
		}
		return cache.Warm(client.WithSession(ctx, client.NewSession()), jsonrows.Read(os.Stdin), opts)
	})
}

// load runs a bulk fill of a region, while the cluster retains deletes, and shows its progress.
func (f clusterFlags) load(ctx context.Context, region string, fill func(*client.Client, transfer.Region, func(client.Warmed)) (client.Warmed, error)) error {
	progress := newProgress(time.Now())
	opts, _, _, err := f.clientOptions(ctx, region)
	if err == nil {
		err = opts.NoStrangers(ctx)
	}
	if err != nil {
		return err
	}
	cache, err := client.Dial(ctx, opts.Options)
	if err != nil {
		return err
	}
	defer cache.Close()
	stop := transfer.RetainDeletes(ctx, opts)
	defer stop()
	done, err := fill(cache, opts, func(done client.Warmed) { progress.show(warmed(done)) })
	fmt.Println(progress.line(warmed(done)))
	if errors.Is(err, client.ErrBadID) {
		return fmt.Errorf("the remaining rows could undo deletes that servers have forgotten, since they were a minute old "+
			"at the start, a shard lost writes under a minute before, or this command was out of touch for a minute; run it again: %w", err)
	}
	if err != nil {
		return err
	}
	return opts.NoStrangers(ctx) // one may have come meanwhile
}

func (c *fillCmd) age() (time.Duration, error) {
	if c.Age != nil && *c.Age < 0 {
		return 0, fmt.Errorf("--age is negative (%v)", *c.Age)
	}
	if c.Age != nil {
		return *c.Age, nil
	}
	input, err := os.Stdin.Stat()
	if err != nil || !input.Mode().IsRegular() {
		return defaultAge, err
	}
	return defaultAge + max(time.Since(input.ModTime()), 0), nil
}

// warmed returns how many rows were dealt with, and what became of them.
func warmed(done client.Warmed) (rows int, text string) {
	text = fmt.Sprintf("%d cached, %d skipped as outdated", done.Cached, done.Skipped)
	if done.Expired > 0 {
		text += fmt.Sprintf(", %d expired", done.Expired)
	}
	return done.Cached + done.Skipped + done.Expired, text
}
