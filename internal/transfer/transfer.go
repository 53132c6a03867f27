// Package transfer moves all the keys of a cache, with their deadlines: out of
// Waypoint, Redis or Valkey, and into Waypoint.
package transfer

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Row is a key with its value.
type Row struct {
	Key   string
	Value []byte
	// Revision, unless zero, is the row's in the database. Group is as in a client's RowOptions.
	Revision int64
	Group    string
	// Expires, unless zero, is when the value lapses.
	Expires time.Time
	// Disputed marks a value that Get gave, but that read-through calls would have loaded again.
	Disputed bool
	// Decided marks a value that a decision made. Only that may have a Type, and Value is then its stored form.
	Decided bool
	Type    keycmd.Type
}

// Sink takes a page of rows that were read a moment ago. An error ends the transfer.
type Sink func(page []Row) error

const (
	// A page has about pageRows rows or pageBytes of values, whichever is less.
	pageRows  = 4096
	pageBytes = 8 << 20
	// callTimeout bounds one exchange with a source.
	callTimeout = 30 * time.Second
)
