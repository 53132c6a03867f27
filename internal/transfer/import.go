package transfer

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// leastAge is the youngest that an imported row says it is, so that it loses to nearly every
// delete that servers still remember. The rest of their minute is for writing its page.
const leastAge = 45 * time.Second

// Import caches a page. No row replaces a value, or undoes a delete that came after since or
// within leastAge. It fails with client.ErrBadID once servers may have forgotten such a delete.
func Import(ctx context.Context, cache *client.Client, page []client.Row, since time.Time) (client.Warmed, error) {
	rows := func(yield func(client.Row, error) bool) {
		for _, row := range page {
			if !yield(row, nil) {
				return
			}
		}
	}
	opts := client.WarmOptions{Age: max(leastAge, time.Since(since))}
	return cache.Warm(client.WithSession(ctx, client.NewSession()), rows, opts)
}
