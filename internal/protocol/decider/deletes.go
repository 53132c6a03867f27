package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A plain delete says whether its key had a value, and only one may count each. So it takes a place in
// a batch, and its receipt has that count. But what the batch writes is the delete's own tombstone, which
// is an ordinary one. So fills follow it, and it beats the earlier writes that have yet to arrive.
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
		if b.Time > c.RisesUntil || top.Time >= b.Time {
			d.refuse(c, wire.Outdated)
			return
		}
		version = mvcc.VersionAfter(&mvcc.Record{Version: top}, 0)
	}
	if c.reply = c.reply[:0]; found {
		c.reply = c.reply.Int(1)
	}
	if !d.addReceipt(c, cell, &cell.state, &keycmd.State{}, found, b) {
		return
	}
	if top.Less(version) {
		b.addResult(cell)
		b.bytes -= len(cell.state.Value)
		cell.bury(version, b.Time)
	}
	b.addCall(c, cell)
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
