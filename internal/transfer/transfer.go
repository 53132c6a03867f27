// Package transfer moves all the keys of a cache, with their deadlines: out of
// Waypoint, Redis or Valkey, and into Waypoint.
package transfer

import (
	"context"
	"iter"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// Sink takes a page of rows that were read a moment ago. An error ends the transfer.
type Sink func(page []client.Row) error

const (
	// A page has about pageRows rows or pageBytes of values, whichever is less.
	pageRows  = 4096
	pageBytes = 8 << 20
	// callTimeout bounds one exchange with a source.
	callTimeout = 30 * time.Second

	// importAge is how old an imported row says it is, so that it loses to every delete
	// that servers still remember. The rest of their minute is for writing its page.
	importAge = 45 * time.Second
)

// Import caches a page. No row replaces a value, or undoes a delete of the last importAge.
func Import(ctx context.Context, cache *client.Client, page []client.Row) (client.Warmed, error) {
	rows := func(yield func(client.Row, error) bool) {
		for _, row := range page {
			if !yield(row, nil) {
				return
			}
		}
	}
	return cache.Warm(client.WithSession(ctx, client.NewSession()), rows, client.WarmOptions{Age: importAge})
}

// FromRows gathers rows into pages. The rows before an error still reach the sink.
func FromRows(rows iter.Seq2[client.Row, error], sink Sink) (readErr error) {
	var page []client.Row
	bytes := 0
	for row, err := range rows {
		if err != nil {
			readErr = err
			break
		}
		page, bytes = append(page, row), bytes+len(row.Value)
		if len(page) < pageRows && bytes < pageBytes {
			continue
		}
		if err := sink(page); err != nil {
			return err
		}
		page, bytes = page[:0], 0
	}
	if err := sink(page); err != nil {
		return err
	}
	return readErr
}
