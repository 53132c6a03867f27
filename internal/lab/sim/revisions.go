package sim

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// revised reports whether a key's writes and fills give revisions.
func (w *world) revised(key int) bool { return w.keys[key].fills && key%3 != 2 }

// someRevision returns one that tends to rise, but is often out of order or absent.
func (w *world) someRevision(key int) mvcc.Revision {
	if !w.revised(key) || w.percent(15) {
		return 0
	}
	return mvcc.Revision(1 + len(w.writes)/16 + w.IntN(3))
}

// warm reads the database now, and fills later with no miss. It reports whether it does.
func (c *client) warm(key int) bool {
	w := c.w
	// It counts on clocks that agree, which only a gentle run has for sure.
	if !w.revised(key) || !w.gentle() || c.at.clock() == 0 || !w.percent(30) {
		return false
	}
	c.turn++
	// The server's own miss comes later, when more may have expired.
	read, ticket := oracle.Moment{Writes: len(w.writes), Clock: stamp.Never}, node.Ticket{At: w.now + w.offset}
	w.after(w.spread(100, 600*ms), func() {
		if w.mayWrite() {
			c.write(node.Op{Kind: node.Fill, Ticket: ticket}, key, &read)
		}
	})
	return true
}

// judgeFill checks a fill that was taken. Its session then knows of its revision,
// unless it had no miss, and so may have found a value.
func (w *world) judgeFill(c *call) {
	past := &c.session.past
	known := past.Writes.Or(past.Filled).Without(w.atRisk)
	if err := w.history.CheckRevision(c.write.number, known); err != nil {
		w.failf("%v: %v was not refused", err, c)
	}
	if c.op.Ticket.Miss != nil {
		past.Filled.Add(c.write.number)
		w.readThroughSoon(c.write.Key, c.session)
	}
}

// rightlyStale reports whether a fill got STALE, and had a reason to.
func (w *world) rightlyStale(c *call) bool {
	if !errors.Is(c.op.Err, node.ErrStale) || c.op.Kind != node.Fill {
		return false
	}
	key, ticket := c.write.Key, &c.op.Ticket
	switch {
	case slices.ContainsFunc(slices.Collect(w.history.Outdating(c.write.number).All()), func(n int) bool { return w.writes[n].open > 0 }):
		return true
	case ticket.Absent: // its replica may have a value that the miss passed over, and not yet what replaced that
		return w.history.Evicting || w.changed(key, func(ch change) bool { return ch.written.Time != 0 && !ticket.Miss.Version.Less(ch.written) })
	case ticket.Miss != nil || w.unrivalled(c):
		return false
	}
	// A node that has restarted, or has not heard a region, cannot tell when its writes were made.
	since := ticket.At - maxTTLShift
	if w.history.Evicting || len(w.regions) > 1 && (!w.gentle() || w.now >= w.cutAt || c.m.disturbed >= w.clientsFrom) {
		since = 0
	}
	return w.changed(key, func(ch change) bool { return ch.at >= since || ch.expires >= since && ch.expires <= w.highest })
}

// unrivalled reports whether nothing but a bulk fill's own copies can have changed its key.
func (w *world) unrivalled(c *call) bool {
	// A late copy takes the end of its own first copy's TTL for a write.
	ended := c.repeat && c.op.TTL != 0 && c.op.Ticket.At+c.op.TTL <= w.highest
	return !ended && !w.history.Clashing(c.write.number, len(w.writes)) &&
		!slices.ContainsFunc(w.writes, func(wr *write) bool { return wr.Key == c.write.Key && wr.Fill == nil }) &&
		!slices.ContainsFunc(w.history.Retimings, func(r *oracle.Retiming) bool { return r.Key == c.write.Key })
}
