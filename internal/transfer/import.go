package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// importAge is how long before an import its rows say that they were read, so that they
// lose to nearly every delete that servers still remember. The rest of their minute is
// for RetainDeletes to take effect.
const importAge = 45 * time.Second

// Import caches rows, and tells progress the totals. No row replaces a value, or undoes a
// delete from importAge before the call onwards. The caller must RetainDeletes meanwhile.
// A row is left out if one of the other regions has a value, and counts as cached.
func Import(ctx context.Context, cache *client.Client, rows iter.Seq2[client.Row, error], others []Region, progress func(client.Warmed)) (client.Warmed, error) {
	rows, kept := thatFit(rows), 0
	for _, opts := range others {
		rows = lackingIn(ctx, opts, rows, &kept)
	}
	done, err := cache.Warm(client.WithSession(ctx, client.NewSession()), rows, client.WarmOptions{Age: importAge, Progress: progress})
	return done.Plus(client.Warmed{Cached: kept}), err
}

// ErrForgotten refuses an export that is older than the deletes which servers remember.
var ErrForgotten = errors.New("keys that were deleted, expired or evicted since then would come back, and so would groups that were invalidated")

// Remembered returns a check that Import loses to all that has happened since an export began. It must
// be called after Import has, so that the rows claim no later time.
func Remembered(now Clock) func(began time.Time) error {
	since := now().Add(maxClockError - importAge)
	return func(began time.Time) error {
		switch {
		case began.IsZero():
			return fmt.Errorf("the export does not say when it began, and %w", ErrForgotten)
		case began.Before(since) || began.After(now().Add(importAge)):
			return fmt.Errorf("the export began, or its region last heard from another, at %s, which is not within the last %v, and %w", began.UTC().Format(time.RFC3339), importAge, ErrForgotten)
		}
		return nil
	}
}

// HasKeys reports whether the region at opts.Addrs has any.
func HasKeys(ctx context.Context, opts Region) (bool, error) {
	r := &region{opts: opts}
	defer r.hangUp()
	reply, err := r.do(ctx, "DBSIZE")
	if err != nil {
		return false, err
	}
	keys, err := reply.AsInt64()
	return keys > 0, err
}

var errNoMoreWanted = errors.New("no more rows are wanted")

// Rows yields what a source gives its sink, and then its error if it has one.
func Rows(source func(Sink) error) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		err := source(func(page []client.Row) error {
			for _, row := range page {
				if !yield(row, nil) {
					return errNoMoreWanted
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errNoMoreWanted) {
			yield(client.Row{}, err)
		}
	}
}
