package decider

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A result that is written again above a message's write also comes above the ordinary writes between the two, which
// may be still on their way. It has not read those, and each must replace it as it would have. So the home makes that write again too.

// missedWrite is the highest that may be such a write, or has no version.
type missedWrite struct {
	mvcc.Record
	// past is that of its readers, and notedAt when it came.
	past    stamp.Vector
	notedAt stamp.Time
}

// missedBy leaves out a delete that fits in ahead of the result.
func (w *missedWrite) missedBy(r *mvcc.Record) bool {
	return mvcc.Covers(r, w.Version) && (w.Flags&mvcc.Dead == 0 || mvcc.DatesOf(r).Created.Time <= w.Expires)
}

// CrossedByWrite notes an ordinary write that a result may cover, now or once its batch has been published. Its value is not packed.
func (d *Decider) CrossedByWrite(key []byte, r *mvcc.Record, past stamp.Vector) {
	if x := d.crossingOf(key); x.write.Version.Less(r.Version) {
		x.write = missedWrite{mvcc.Record{Version: r.Version, Flags: r.Flags, Expires: r.Expires, Value: bytes.Clone(r.Value)}, past, d.Env.Mono}
	}
}

// rewriteCell reports whether it has given a new cell a write that its record had missed.
func (d *Decider) rewriteCell(c *cell, base *mvcc.Record, b *batch, lostAt stamp.Time) bool {
	x := d.crossings[string(c.key)]
	if x != nil && x.write.Version.Time <= lostAt {
		x.write = missedWrite{}
	}
	if x == nil || !x.write.missedBy(base) || !d.Replica.Arrived(&x.write.past) {
		return false
	}
	w := &x.write
	c.past.Merge(&w.past)
	c.state, c.row = keycmd.State{}, false
	if mvcc.Live(&w.Record, b.Time) {
		c.state = keycmd.State{Found: true, Value: bytes.Clone(w.Value), Deadline: w.Expires}
	}
	c.dates.Source, c.dates.Created, c.dates.Unread = stamp.Version{}, stamp.Version{}, w.Version
	return true
}
