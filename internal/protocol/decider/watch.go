package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A version names a key's state, so a watch compares versions. But each replica evicts values and
// forgets tombstones by itself. Where one of the two has done so, the key counts as unchanged only if
// the watcher's replica must already have had its last change. No clock can say that.

// holds reports whether a key is as its watcher found it. If not, the watcher's next read will agree with this replica.
func (d *Decider) holds(w *wire.Watch, c *cell, b *batch) bool {
	base := &c.base
	if c.changed {
		return false
	}
	if w.Found {
		return c.state.Found && base.Version == w.Version && c.retimed == w.Retimed
	}
	settled := stamp.Never
	for r := range d.Env.Map.LiveIn(d.Regions) {
		settled = min(settled, w.Settled[r])
	}
	var same bool
	switch {
	case mvcc.Blank(base.Version): // a value may have come and gone, if its tombstone can have been purged since
		same = !d.Replica.Forgot() || settled >= b.Since-d.Env.Tuning.Grace
	case w.Evicted && !w.Version.Less(base.Version) && !mvcc.Decided(base) && c.state.Found:
		// The watcher would never find it, so it is evicted everywhere.
		c.state, c.dates.Source, c.row, c.unsure = keycmd.State{}, stamp.Version{}, false, true
	case w.Evicted && !w.Version.Less(base.Version):
		same = !mvcc.Decided(base) || !c.state.Found && base.Expires < settled
	case c.state.Found:
	case mvcc.Blank(w.Version):
		same = base.Expires != 0 && base.Expires < settled
	default:
		same = base.Version == w.Version
	}
	// The next read will find this tombstone, whatever its replica has forgotten.
	c.unsure = c.unsure || !same && !c.state.Found && mvcc.Blank(w.Version)
	return same
}
