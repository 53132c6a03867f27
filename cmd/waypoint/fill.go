package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

type fillCmd struct {
	Query []string `arg:"" optional:"" help:"After --, a command that reads keys, one on each line, and prints their rows from the primary database."`
	loadFlags
	TTL time.Duration `help:"How long each value lives (default: for ever)."`
	// Age has no effect, since piped rows may be of any age.
	Age time.Duration `hidden:""`
}

func (*fillCmd) Help() string {
	return `A row is a line such as {"key": "fare:1", "value": "399"}, and may have "rev" and "group". A value that is not a string is stored as JSON.

With a query, each line of the standard input names a key, as {"key": "fare:1"}, and its "group" if it has one. ` +
		`The query is run for up to 10,000 missing keys at a time, and must answer within a minute. This is safe in any cluster.

Without one, the standard input has the rows. They are taken only for keys that have never been written, ` +
		`so a cluster that has forgotten any key refuses them, unless you give --overwrite.`
}

func (c *fillCmd) Validate() error {
	switch {
	case c.TTL < 0:
		return fmt.Errorf("--ttl is negative (%v)", c.TTL)
	case c.Overwrite && len(c.Query) > 0:
		return errors.New("--overwrite is for piped rows; a query needs none")
	}
	return nil
}

func (c *fillCmd) Run(ctx context.Context) error {
	if len(c.Query) == 0 {
		return c.loadRows(ctx, jsonrows.Read(os.Stdin), c.TTL, (*transfer.Loader).Import, `pipe in the keys and let this command run the query, as in "waypoint fill -- QUERY"`)
	}
	return c.load(ctx, func(loader *transfer.Loader, _ transfer.Region) error {
		loader.TTL = c.TTL
		return loader.Fill(ctx, jsonrows.ReadKeys(os.Stdin), func(ctx context.Context, keys []string) iter.Seq2[transfer.Row, error] {
			return transfer.Rows(func(sink transfer.Sink) error { return c.runQuery(ctx, keys, sink) })
		})
	})
}

func (c *fillCmd) runQuery(ctx context.Context, keys []string, sink transfer.Sink) error {
	if i := slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, "\n") }); i >= 0 {
		return fmt.Errorf("the key %.100q cannot be given to the query, since it has a line break", keys[i])
	}
	query := exec.CommandContext(ctx, c.Query[0], c.Query[1:]...)
	query.Stdin, query.Stderr = strings.NewReader(strings.Join(keys, "\n")+"\n"), os.Stderr
	output, err := query.StdoutPipe()
	if err == nil {
		err = query.Start()
	}
	if err != nil {
		return fmt.Errorf("the query: %w", err)
	}
	for row, err := range jsonrows.Read(output) {
		if err == nil {
			err = sink([]transfer.Row{row})
		}
		if err != nil {
			_, _, _ = output.Close(), query.Process.Kill(), query.Wait() // they would only report that it was stopped
			return fmt.Errorf("the query's output: %w", err)
		}
	}
	if err := query.Wait(); err != nil {
		return fmt.Errorf("the query: %w", err)
	}
	return nil
}
