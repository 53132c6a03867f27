// Package disk is the protocol's side of a node's journal: the frames that are yet to be
// written, and the count of syncs. It does no I/O.
package disk

import "github.com/waypoint-cache/waypoint/internal/protocol/wire"

// Output is what a node has for its disk.
type Output struct {
	// Journal holds what is yet to be written. Promised says that some of it
	// must be written before the node's next output leaves.
	Journal  wire.Writer
	Promised bool
	Syncs    Syncs
	Images   Images
}

// Promise journals a frame of the whole node, ahead of its next output.
func (o *Output) Promise(m wire.Message) {
	o.Journal.Put(0, m)
	o.Promised = true
}

// Syncs counts the syncs of a node's journal. One runs at a time, and covers all
// that was journalled before it began.
type Syncs struct {
	// Always says that a loss of power must take nothing that anyone was told.
	Always       bool
	begun, ended SyncNumber
	// wanted is the last sync that something waits for, and Barrier the last that
	// the node's frames do.
	wanted, Barrier SyncNumber
}

// SyncNumber names a sync by its place in that count.
type SyncNumber uint64

// Next returns the sync that will cover what has been journalled so far.
func (y *Syncs) Next() SyncNumber { return y.begun + 1 }

// Ask asks for the next sync, and returns it.
func (y *Syncs) Ask() SyncNumber {
	y.Want(y.Next())
	return y.Next()
}

// Want says that something waits for sync n.
func (y *Syncs) Want(n SyncNumber) { y.wanted = max(y.wanted, n) }

// Last returns the last sync that has ended.
func (y *Syncs) Last() SyncNumber { return y.ended }

// Running reports whether a sync is under way.
func (y *Syncs) Running() bool { return y.begun != y.ended }

// Done reports whether sync n has ended.
func (y *Syncs) Done(n SyncNumber) bool { return n <= y.ended }

// Due reports whether something waits for a sync that has not begun.
func (y *Syncs) Due() bool { return y.wanted > y.begun }

// Barred reports whether the node's frames must wait for a sync.
func (y *Syncs) Barred() bool { return !y.Done(y.Barrier) }

// Begin notes that a sync begins. Each replica's Syncing must be called next.
func (y *Syncs) Begin() { y.begun++ }

// End notes that it has ended. Each replica's Synced must be called next.
func (y *Syncs) End() { y.ended = y.begun }
