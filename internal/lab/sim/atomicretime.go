package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// retimeAtomically changes a TTL as a transaction does: it reads the key, and then makes an
// atomic write. To the oracle the two are one change of TTL.
func (c *client) retimeAtomically(key int, deadline stamp.Time) {
	w := c.w
	number := w.history.Retime(key, deadline, &c.past)
	retiming := w.history.Retimings[number]
	read := &call{m: c.at, keys: []int{key}, session: c.session, op: gateway.Op{Plain: true, Outlines: true}}
	adopt := c.await(func(*call) { c.rest() })
	read.then = func(*call) {
		retiming.Writes = len(w.writes)
		if read.op.Err != nil || read.got[0] == oracle.Miss {
			adopt(read)
			return
		}
		change, changes := read.op.Results[0].Retimed(slices.Clone(w.keys[key].name), 0, deadline)
		if !changes {
			adopt(read)
			return
		}
		write := &call{m: read.m, keys: read.keys, session: read.session, op: gateway.Op{Kind: gateway.Atomic, Plain: true, Changes: []gateway.Change{change}}}
		write.then = func(*call) {
			if write.op.Err == nil {
				w.count("TTLs changed atomically")
				retiming.Target, retiming.MayDelete = read.got[0], deadline != 0 && deadline <= w.moment().Clock
				write.session.past.Retimed.Add(number)
			}
			adopt(write)
		}
		w.send(write, w.between(0, 100))
	}
	w.send(read, w.between(0, 100))
	c.unlessAnswered(w.spread(10*ms, 120*ms), c.rest)
}
