package decider

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A plain delete says whether its key had a value, and only one may count each. So it takes a place in
// a batch, and its receipt has that count. But what the batch writes is the delete's own tombstone, which
// is an ordinary one. So fills follow it, and it beats the earlier writes that have yet to arrive.
//
// A delete never takes a higher version than it came with: its client may have given up, and set the key itself.
// If a value has come above it meanwhile, it counts as made before that one. It then counts the value
// that its first round saw, unless an erasure shows that another call has taken that or a later one.
//
// It grants nothing, and so waits for no operator and no room. If it would have to, it is sent back, and
// its gateway makes it as any other delete.

var deleteCommand = keycmd.Command("DEL")

// counts reports whether the call is such a delete.
func (c *call) counts() bool { return c.tombstone != stamp.Version{} }

// considerDelete is consider for one, once its cell is known.
func (d *Decider) considerDelete(c *call, cell *cell, b *batch) {
	found, top := cell.state.Found, cell.base.Version
	if cell.rewritten {
		top = cell.version
	} else if cell.changed {
		top = cell.idleVersion
	}
	if w := c.Watch; w != nil && top.Less(w.Version) {
		found, top = w.Found, w.Version
	}
	version := c.tombstone
	if found && !top.Less(version) {
		found = c.Saw != stamp.Version{} && !d.erasedAbove(cell.key, c.Saw, b)
	}
	if c.reply = c.reply[:0]; found {
		c.reply = c.reply.Int(1)
	}
	if !d.addReceipt(c, cell, &cell.state, &keycmd.State{}, found, b) {
		return
	}
	if found {
		b.erase(cell.key, version)
	}
	if top.Less(version) {
		b.addResult(cell)
		b.bytes -= len(cell.state.Value)
		cell.bury(version, b.Time)
	}
	b.addCall(c, cell)
}

// erase has the batch's receipts say that a key's value has been taken.
func (b *batch) erase(key []byte, at stamp.Version) {
	b.Erasures, b.bytes = append(b.Erasures, wire.Erasure{Key: keyspace.Hash(key), Version: at}), b.bytes+framingBytes
}

// erasedAbove reports whether this batch or an earlier one has done that at a higher version than saw.
func (d *Decider) erasedAbove(key []byte, saw stamp.Version, b *batch) bool {
	hash := keyspace.Hash(key)
	for _, e := range slices.Backward(b.Erasures) {
		if e.Key == hash && saw.Less(e.Version) {
			return true
		}
	}
	return d.index.erasedAbove(hash, saw)
}

// bury gives the key an ordinary tombstone, which the batch's later calls go on from.
func (c *cell) bury(version stamp.Version, at stamp.Time) {
	c.base = mvcc.Record{Version: version, Flags: mvcc.Dead, Expires: at}
	c.state, c.retimed, c.dates = keycmd.State{}, stamp.Version{}, mvcc.Dates{Made: version}
	if next := mvcc.VersionAfter(&c.base, 0); c.version.Less(next) {
		c.version = next
	}
	c.idleVersion, c.now = version, max(c.now, version.Time)
	c.buried, c.changed, c.rewritten, c.row = true, true, false, false
}
