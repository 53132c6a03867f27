package decider

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A result has two places among its key's writes. Its version lies above all that it has read, and below
// every write that it has missed, so no such write is lost. Its date is when it counts as made, and
// a write from before that is refused; see mvcc.Dates.

// lift returns the least time for the version of a result. That lies above the tombstones that any replica
// has purged, and the fills from their purge lines. It lies below every write that can still arrive.
func (d *Decider) lift(base *mvcc.Record, marks []wire.KeyMark, b *batch) stamp.Time {
	grace := d.Env.Tuning.Grace
	lift := b.Since - grace + 1
	if !mvcc.Decided(base) && base.Version.Time < lift+min(nodeview.MaxLead, grace/2) {
		lift = max(lift, base.Version.Time+1) // its dots may be forgotten, and then fills climb from it without limit
	}
	if len(marks) > 0 {
		lift = min(lift, marks[0].Version.Time-1)
	}
	return lift
}

// versionsAfter returns those of a result whose call changes its key, and of any other, such as a mend.
//
// The first lies above the stray results of a loss, and so above the writes from before that; see Buries. The second
// must beat no write, and such writes are still taken if the loss hides nothing. So it stays below
// them, but keeps clear of the strays' versions, which may have been counted up from the same base.
func (d *Decider) versionsAfter(base *mvcc.Record, lift, lostAt stamp.Time) (changed, idle stamp.Version) {
	const clearOfStrays = 1 << 20
	changed, idle = mvcc.VersionAfter(base, max(lift, lostAt+1)), mvcc.VersionAfter(base, max(lift, d.Replica.HiddenBelow()+1))
	if idle.Less(changed) {
		idle = idle.Plus(clearOfStrays + uint64(lostAt)%clearOfStrays)
	}
	return changed, idle
}

// Buries reports whether a key's record is a result that was lifted over a write for the sake of a loss, in any region.
// It may never have read that write.
func (d *Decider) Buries(r *mvcc.Record, write stamp.Version) bool {
	return mvcc.Decided(r) && write.Time < r.Version.Time && slices.ContainsFunc(ProposalKeys[:], func(key []byte) bool {
		return wire.ProposalHead(d.Replica.Highest(key).Value).LostAt+1 == r.Version.Time
	})
}

// aboveToken is how far a date lies above its token's time, as a set's version does.
const aboveToken = 2

// date returns when a call counts as made. That is at most aboveToken after its batch's time,
// and so the stamps of its result put every reader's later writes above it.
func (c *call) date(b *batch) stamp.Version {
	if c.Date != (stamp.Version{}) {
		return c.Date
	}
	return stamp.Version{Time: max(b.Time, c.now+aboveToken), Rand: c.name.Rand}
}

// redate notes that a call has changed a cell. One that only finds it wanting gets no date, and so beats no write.
func (d *Decider) redate(cell *cell, e *keycmd.Effect, c *call, b *batch) {
	next := &e.Next
	last, sent := &cell.dates.Made, max(cell.lastSent(), min(c.name.Time, b.Time))
	if cell.state.Found && next.Found && !next.Replaced {
		last = &cell.dates.Retimed
	}
	if e.Deleted || e.Retimed || next.Deadline != cell.state.Deadline {
		cell.dates.Source = stamp.Version{}
	}
	if !next.Found || !cell.state.Found {
		cell.dates.Created = stamp.Version{Time: min(c.date(b).Time, d.Env.Now)}
	}
	if date := c.date(b); last.Less(date) {
		*last = date
	}
	if cell.dates.Sent = (stamp.Version{}); sent+nodeview.ReadWait < cell.lastChanged() {
		cell.dates.Sent.Time = sent
	}
}

func (c *cell) lastChanged() stamp.Time { return max(c.dates.Made.Time, c.dates.Retimed.Time) }

// lastSent returns about when the latest call that has changed the key was sent.
func (c *cell) lastSent() stamp.Time { return cmp.Or(c.dates.Sent.Time, c.lastChanged()) }

// undoesLaterWrite reports whether a call that may have been given up finds a write from after that. Unless it has waited
// in a pause, another decision counts only if it was sent later, and this one has been much longer on its way. An overloaded
// cluster delays its calls alike, and so does not have each on a busy key sent twice.
func (c *call) undoesLaterWrite(cell *cell, now stamp.Time) bool {
	written := cell.base.Version.Time
	switch {
	case !c.writes || c.Wanted == 0, c.counts() && c.tombstone.Less(cell.base.Version):
		return false
	case c.Watch != nil && !c.counts() || keycmd.UndoesNothing(c.command(), cell.state.Found):
	case c.AfterPause:
		written = max(written, cell.lastChanged())
	case now-c.Wanted > min(now, cell.lastChanged())-cell.lastSent()+nodeview.ReadWait:
		written = max(written, cell.lastSent())
	}
	return c.Wanted < written
}

// datedResult returns the cell's result with its dates.
func (c *cell) datedResult() wire.KeyRecord {
	result := c.result()
	if mvcc.Decided(&result.Record) {
		mvcc.SetDates(&result.Record, c.dates)
	}
	return result
}

// IsReceipts reports whether a key is that of a batch's receipts. Any replica that holds those may answer its calls.
func IsReceipts(key []byte) bool {
	const class = len(keyspace.ReservedPrefix)
	return keyspace.Reserved(key) && len(key) > class+1 && key[class] == receiptsClass && key[class+1] < stamp.MaxRegions
}
