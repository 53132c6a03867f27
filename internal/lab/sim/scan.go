package sim

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// scan takes one step of a listing. A shard's few keys fit in one step, so it starts
// at some key's position, as if an earlier step, at any replica, had ended there.
func (w *world) scan(m *machine) {
	first, table := w.IntN(len(w.keys)), w.scopes()
	if m.view == nil || m.view.Scopes != table || !w.lists(m, first) {
		return
	}
	from := w.cursorAt(m, first)
	c := &call{m: m, session: newSession(), op: gateway.Op{Kind: gateway.Scan, Plain: true, Cursor: from}}
	c.then = func(*call) {
		if c.op.Err == nil && w.scopes() == table {
			w.judgeScan(c, from)
		}
	}
	w.send(c, 0)
}

// lists reports whether a listing at m covers a key.
func (w *world) lists(m *machine, key int) bool {
	return m.view.Scopes.Of(w.keys[key].name).Has(stamp.Region(m.region))
}

func (w *world) cursorAt(m *machine, key int) uint64 {
	return gateway.ScanCursor(w.shardAt(m, key), table.Position(keyspace.Hash(w.keys[key].name)))
}

// judgeScan takes each key that the step passed over as a plain read's miss.
func (w *world) judgeScan(c *call, from uint64) {
	w.count("scans checked")
	for k := range w.keys {
		listed := slices.ContainsFunc(c.op.Results, func(r gateway.Result) bool { return bytes.Equal(r.Value, w.keys[k].name) })
		at := w.cursorAt(c.m, k)
		inRange := w.lists(c.m, k) && at >= from && (at < c.op.Cursor || c.op.Cursor == 0)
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
