// Package transfer moves all the keys of a cache, with their deadlines: out of
// Waypoint, Redis or Valkey, and into Waypoint.
package transfer

import (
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
)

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
