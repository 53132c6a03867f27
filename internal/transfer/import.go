package transfer

import (
	"context"
	"errors"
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
func Import(ctx context.Context, cache *client.Client, rows iter.Seq2[client.Row, error], progress func(client.Warmed)) (client.Warmed, error) {
	return cache.Warm(client.WithSession(ctx, client.NewSession()), thatFit(rows), client.WarmOptions{Age: importAge, Progress: progress})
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
