// Package transfer moves all the keys of a cache, with their deadlines: out of
// Waypoint, Redis or Valkey, and into Waypoint.
package transfer

import (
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
