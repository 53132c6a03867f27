package sim

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// scan takes one step of a listing. A shard's few keys fit in one step, so it starts
// at some key's position, as if an earlier step, at any replica, had ended there.
func (w *world) scan(m *machine) {
	from := w.cursorAt(w.IntN(len(w.keys)))
	c := &call{m: m, session: newSession(), op: node.Op{Kind: node.Scan, Plain: true, Cursor: from}}
	c.then = func(*call) {
		if c.op.Err == nil {
			w.judgeScan(c, from)
		}
	}
	w.send(c, 0)
}

func (w *world) cursorAt(key int) uint64 {
	return node.ScanCursor(w.keys[key].shard, table.Position(keyspace.Hash(w.keys[key].name)))
}

// judgeScan takes each key that the step passed over as a plain read's miss.
func (w *world) judgeScan(c *call, from uint64) {
	w.count("scans checked")
	for k := range w.keys {
		listed := slices.ContainsFunc(c.op.Results, func(r node.Result) bool { return bytes.Equal(r.Value, w.keys[k].name) })
		at := w.cursorAt(k)
		inRange := at >= from && (at < c.op.Cursor || c.op.Cursor == 0)
		switch {
		case listed && !inRange:
			w.failf("listed out of turn: %v: k%d", c, k)
		case inRange && !listed:
			miss := *c
			miss.keys, miss.got = []int{k}, []int{oracle.Miss}
			w.check(&miss, c.owed)
		}
	}
}
