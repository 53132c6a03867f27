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
	Kind    Kind
	// Type is String unless the row is Decided. Value is then in its stored form.
	Type keycmd.Type
}

// Kind says what a row was in the cache that it comes from, and so how it must be stored.
type Kind uint8

// The kinds.
const (
	// Unmarked rows come from a database, from Redis, or from an export of a release that kept no kinds.
	Unmarked Kind = iota
	// Loaded is a fill.
	Loaded
	// Disputed is a hint: Get gave it, but read-through calls would have loaded it again.
	Disputed
	// Written is a value that was set, and Decided one that a decision made.
	Written
	Decided
	// Ended stands for a key whose decided value has gone. It has no value, and is never exported.
	Ended
	// Sought stands for a key that a load has left with no value. It too is never exported.
	Sought
)

// ofDecision reports whether a decision has left the key as it is.
func (k Kind) ofDecision() bool { return k == Decided || k == Ended }

// Sink takes a page of rows that were read a moment ago. An error ends the transfer.
type Sink func(page []Row) error

const (
	// A page has about pageRows rows or pageBytes of values, whichever is less.
	pageRows  = 4096
	pageBytes = 8 << 20
	// callTimeout bounds one exchange with a source.
	callTimeout = 30 * time.Second
)
