package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// become takes the state that a command has left.
func (c *cell) become(next keycmd.State) {
	c.row = c.row && next.Found && !next.Replaced
	c.state, c.changed, c.rewritten = next, true, true
}

func (c *cell) result() wire.KeyRecord {
	s := &c.state
	if c.buried && !c.rewritten {
		return wire.KeyRecord{Key: c.key, Record: c.base}
	}
	if c.row && !mvcc.Decided(&c.base) {
		return wire.KeyRecord{Key: c.key, Record: c.retimedRow()}
	}
	record := mvcc.Record{Version: c.version, Type: table.DecidedString + table.Type(s.Type), Value: s.Value, Expires: s.Deadline}
	if !c.rewritten {
		record.Version = c.idleVersion
	}
	if !s.Found {
		record = mvcc.Record{Version: record.Version, Type: table.DecidedString, Flags: mvcc.Dead}
	} else if c.row { // release 2ca5181a made such rows decided
		mvcc.MakeHint(&record)
	}
	return wire.KeyRecord{Key: c.key, Record: record}
}

// retimedRow returns a row whose TTL alone has changed. It repeats the version that was read, as any change
// of TTL does. So it is still judged by its rivals, evicted and replaced by a load, which no decided record is.
func (c *cell) retimedRow() mvcc.Record {
	id := c.dates.Retimed
	for _, least := range [...]stamp.Version{c.retimed.Plus(1), {Time: c.now + 1}} {
		if id.Less(least) {
			id = least
		}
	}
	row := c.base
	row.Value = c.state.Value
	return mvcc.Retimed(&row, id, c.state.Deadline)
}
