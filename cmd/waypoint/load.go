package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// loadFlags are those that fill and import share.
type loadFlags struct {
	clusterFlags
	Region    string `help:"The region to write in (default: that of --addr, or else the first). The others get every row too. With --from, each key is written in its home."`
	Overwrite bool   `help:"Make an ordinary write of every row. That replaces newer values, and brings back deleted keys."`
}

// load runs a transfer into the region, and shows its progress.
func (f *loadFlags) load(ctx context.Context, run func(*transfer.Loader, transfer.Region) error) error {
	progress := newProgress(time.Now())
	opts, _, _, err := f.clientOptions(ctx, f.Region)
	if err != nil {
		return err
	}
	loader, err := transfer.NewLoader(ctx, opts)
	if err != nil {
		return err
	}
	loader.Progress = func(done transfer.Totals) { progress.show(loaded(done)) }
	err = run(loader, opts)
	fmt.Println(progress.line(loaded(loader.Close())))
	return err
}

// rowLoader is Import or Restore.
type rowLoader func(*transfer.Loader, context.Context, iter.Seq2[transfer.Row, error]) error

// loadRows loads rows that were read before the command began. The advice is for a cluster that cannot take them.
func (f *loadFlags) loadRows(ctx context.Context, rows iter.Seq2[transfer.Row, error], ttl time.Duration, load rowLoader, advice string) error {
	err := f.load(ctx, func(loader *transfer.Loader, opts transfer.Region) error {
		if loader.TTL = ttl; f.Overwrite {
			return loader.Overwrite(ctx, rows)
		}
		if err := f.remembersAll(ctx); err != nil {
			return err
		}
		stop := transfer.RetainDeletes(ctx, opts)
		defer stop()
		return load(loader, ctx, rows)
	})
	if errors.Is(err, transfer.ErrForgotten) {
		return fmt.Errorf("%w; %s, or write every row with --overwrite", err, advice)
	}
	return err
}

// remembersAll fails if any shard has forgotten a write. Each row's own shard checks that too, but only
// after other rows have been loaded, and it does not know of a key's history from before its scope was added.
func (f *loadFlags) remembersAll(ctx context.Context) error {
	s, err := f.survey(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(s.Map.Scopes.Current().Sets, s.Map.Abandoned) { // what its shards had forgotten went with them
		return transfer.ErrForgotten
	}
	for _, report := range s.Reports {
		if report != nil && report.Forgetful {
			return transfer.ErrForgotten
		}
	}
	return nil
}

// loaded returns how many rows were dealt with, and what became of them.
func loaded(done transfer.Totals) (rows int, text string) {
	text = fmt.Sprintf("%d cached, %d skipped as outdated", done.Cached, done.Skipped)
	if done.Expired > 0 {
		text += fmt.Sprintf(", %d expired", done.Expired)
	}
	return done.Cached + done.Skipped + done.Expired, text
}
