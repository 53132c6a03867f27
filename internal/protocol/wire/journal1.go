package wire

import (
	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Records in journal 1 have no history. This file gives their fills one.

// withdrawal was the flag of a delete that cancelled a fill.
const withdrawal = 1 << 2

// migrateWithdrawal turns such a delete into a dead fill, which is likewise no
// rival to other fills.
func migrateWithdrawal(r *mvcc.Record) {
	if r.Flags&withdrawal != 0 {
		r.Flags = mvcc.Dead | mvcc.Filled
		mvcc.SetMiss(r, mvcc.Miss{Version: r.Version})
	}
}

// migrateFill gives a fill its miss, whose version it lay above by a step that
// came from its value.
func migrateFill(r *mvcc.Record, seen *stamp.Vector) {
	step := 1 + 2*((xxhash.Sum64(r.Value)+uint64(r.Expires))%(1<<24))
	miss := mvcc.Miss{Version: r.Version.Minus(step)}
	for log := range stamp.Log(stamp.MaxLogs) {
		miss.Seen.Raise(log, seen[log/stamp.LogsPerRegion])
	}
	mvcc.SetMiss(r, miss)
}

func isOldFill(r *mvcc.Record) bool { return r.Flags&mvcc.Filled != 0 && len(r.History) == 0 }

// migrateFillEntry reads the vector that followed a fill in a log.
func (c *codec) migrateFillEntry(r *mvcc.Record) {
	if isOldFill(r) {
		var seen stamp.Vector
		c.vector(&seen)
		migrateFill(r, &seen)
	}
}

// migrateState takes settled fills to have seen all that had settled with them.
// It passes over the list that ends a State, which is empty but in journal 1.
func (c *codec) migrateState(m *State) {
	for i := 0; c.reading && i < len(m.Records); i++ {
		if r := &m.Records[i].Record; isOldFill(r) {
			migrateFill(r, &m.Horizon)
		}
	}
	var losers int
	small(c, &losers, len(c.buf))
	for range losers {
		c.bytes(new([]byte), keyspace.MaxKeyBytes)
		c.version(new(stamp.Version))
		c.vector(new(stamp.Vector))
	}
}
