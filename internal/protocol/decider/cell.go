package decider

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// cell is one key's state within a batch.
type cell struct {
	key   []byte
	state keycmd.State
	// base is the record that the batch found, without its value. That of a row keeps its kind and history.
	// Past and now are what its reader takes on.
	base    mvcc.Record
	retimed stamp.Version
	past    stamp.Vector
	now     stamp.Time
	// version and dates are those of the result, and idleVersion is its version unless it is rewritten; see place.go.
	version, idleVersion stamp.Version
	dates                mvcc.Dates
	// marked says that an atomic write may beat the base. Unsure says that the key has no value here, but
	// that a blind one could come back: by a change of its TTL, or from a replica that has not evicted it.
	marked, unsure bool
	// row says that the value is still a copy of a database row, which must not come to pass for a written one.
	row bool
	// changed says that the state has changed, and rewritten that a command did that, and no mere mend.
	// hasResult says that the batch writes the key.
	changed, rewritten, hasResult bool
	// buried says that the base is the tombstone of one of the batch's deletes.
	buried bool
	// hasReceipt says that a call of the key gets one.
	hasReceipt bool
}

// TypeOf returns the type that commands see in a record.
func TypeOf(t table.Type) keycmd.Type {
	return keycmd.Type(max(t, table.DecidedString) - table.DecidedString)
}

// cellOf returns a key's cell, or nil if it cannot be read yet. A result that changes it will lie above any from before lostAt.
func (d *Decider) cellOf(key []byte, b *batch, lostAt stamp.Time) *cell {
	if c := d.cells[string(key)]; c != nil {
		return c
	}
	found := d.Replica.Read(key)
	if found == nil || !d.Replica.Arrived(&found.Past) {
		return nil
	}
	base, live, marks, undone := found.Record, found.Found, found.Marks, found.Overruling
	if own := d.turn.unstored(key); own != nil && mvcc.Beats(own, &base) {
		base, live, undone = *own, true, nil
	} else if own != nil && own.Version.Less(base.Version) {
		return nil // until the store has both, and the replica has judged whether they cross
	}
	for len(marks) > 0 && !base.Version.Less(marks[0].Version) {
		marks = marks[1:]
	}
	c := &cell{key: bytes.Clone(key), past: found.Past, now: found.Now, marked: len(marks) > 0}
	c.version, c.idleVersion = d.versionsAfter(&base, d.lift(&base, marks, b), lostAt)
	if undone != nil && undone.Version.Time <= d.Replica.HiddenBelow() { // lostAt also counts losses that hide nothing
		undone = nil
	} else if undone != nil {
		base, live = *undone, true
	}
	if live && mvcc.Live(&base, b.Time) {
		c.state = keycmd.State{Found: true, Type: TypeOf(base.Type), Value: bytes.Clone(base.Value), Deadline: base.Expires}
		c.row = base.Flags&mvcc.Filled != 0 || mvcc.IsHint(&base)
	} else if !mvcc.Decided(&base) {
		c.unsure = !mvcc.Blank(base.Version) || d.Replica.Evicts()
	}

	c.base, c.retimed, c.dates = mvcc.Record{Version: base.Version, Expires: base.Expires}, mvcc.RetimedBy(&base), mvcc.DatesOf(&base)
	if c.dates.Together = (stamp.Version{}); c.row {
		c.base.Flags, c.base.Type, c.base.History = base.Flags, base.Type, bytes.Clone(base.History)
	}
	if !c.state.Found {
		c.dates.Source = stamp.Version{}
	}
	if d.retimeCell(c, &base, found.Retiming, b) || undone != nil {
		c.changed = true
		b.addResult(c)
		b.Past.Merge(&c.past)
	}

	b.work += len(base.Value)
	d.turn.estate.shown = furthest(d.turn.estate.shown, found.Shown)
	d.cells[string(key)] = c
	return c
}

// unstored returns the last batch's result for a key, or nil. The store lacks that until a peer has it.
func (t *turn) unstored(key []byte) *mvcc.Record { return resultFor(t.last.Results, key) }

func resultFor(results []wire.KeyRecord, key []byte) *mvcc.Record {
	if i, found := slices.BinarySearchFunc(results, key, func(r wire.KeyRecord, key []byte) int { return bytes.Compare(r.Key, key) }); found {
		return &results[i].Record
	}
	return nil
}
