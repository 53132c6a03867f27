package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// become takes the state that a command has left. One that changes only the TTL hands back the very same value.
func (c *cell) become(next keycmd.State) {
	old := c.state.Value
	c.row = c.row && next.Found && len(next.Value) == len(old) && (len(old) == 0 || &next.Value[0] == &old[0])
	c.state, c.changed = next, true
}

func (c *cell) result() wire.KeyRecord {
	s := &c.state
	record := mvcc.Record{Version: c.version, Type: table.DecidedString + table.Type(s.Type), Value: s.Value, Expires: s.Deadline}
	if !s.Found {
		record = mvcc.Record{Version: c.version, Type: table.DecidedString, Flags: mvcc.Dead}
	} else if c.row {
		mvcc.MakeHint(&record)
	}
	return wire.KeyRecord{Key: c.key, Record: record}
}
