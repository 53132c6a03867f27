package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// retime may change the TTL of a key, and reports whether it did. Each change gives a
// deadline of its own, by which reads show it.
func (c *client) retime(key int) bool {
	w := c.w
	if w.retimings == 0 || !w.percent(w.retimings) || len(w.history.Retimings) == oracle.MaxWrites {
		return false
	}
	op := gateway.Op{Kind: gateway.Expire, Plain: w.percent(max(w.plain, 50))}
	if w.percent(85) {
		op.Deadline = w.now + w.offset + w.spread(ms, pick(w.dice, w.length, 20*second))
	}
	if w.percent(w.atomics) {
		c.retimeAtomically(key, op.Deadline)
		return true
	}
	number := w.history.Retime(key, op.Deadline, &c.past)
	change := &call{m: c.at, keys: []int{key}, session: c.session, op: op}
	adopt := c.await(func(*call) { c.rest() })
	change.then = func(*call) {
		retiming := w.history.Retimings[number]
		retiming.Writes = len(w.writes)
		if late := slices.IndexFunc(w.writes, func(wr *write) bool { return wr.issuedAt > change.start+w.targetWithin(change) }); late >= 0 && change.m.disturbed <= change.start {
			retiming.Writes = late
		}
		if change.op.Err == nil && change.got[0] != oracle.Miss && (op.Deadline != 0 || change.op.Results[0].Expires != 0) {
			w.count("TTLs changed")
			retiming.Target = change.got[0]
			retiming.MayDelete = op.Deadline != 0 && op.Deadline <= w.moment().Clock
			change.session.past.Retimed.Add(number)
		}
		adopt(change)
	}
	w.send(change, w.between(0, 100))
	c.unlessAnswered(w.spread(10*ms, 120*ms), c.rest)
	return true
}

func (w *world) writeWait() stamp.Time {
	if w.syncAlways {
		return max(w.tuning.WriteWait, replica.SyncWait)
	}
	return w.tuning.WriteWait
}

// targetWithin returns how soon an Expire must have read the value that it changes.
func (w *world) targetWithin(c *call) stamp.Time {
	within := readWithin + w.writeWait()
	if c.op.Far {
		within += gateway.FarLimit
	}
	if w.strained {
		within += queueWithin
	}
	return within
}

// overdue reports whether a read or an Expire that has just ended took too long. Once that
// has its target it touches nothing else, and may queue or be paced by each replica.
func (w *world) overdue(c *call) bool {
	if c.op.Kind != gateway.Expire {
		return c.late(w.now)
	}
	return w.now-c.start > w.targetWithin(c)+w.writeWait()+writeQueueWithin+topology.Replicas*nodeview.MaxHold
}

// knownRetimings returns the changes of TTL that a session's reads must reflect.
func (w *world) knownRetimings(s *session) oracle.Set {
	if w.doomed != 0 || w.lostRegion != 0 {
		return oracle.Set{}
	}
	return s.past.Retimed
}

// judgeExpiry checks the expiry time that a read gave for a value.
func (w *world) judgeExpiry(c *call, wr *write, expires stamp.Time) {
	retimed, err := w.history.CheckExpiry(wr.number, expires, w.knownRetimings(&c.session))
	switch {
	case err != nil:
		w.failf("%v: %v", err, c)
	case !retimed:
		w.judgeDeadline(c, wr, expires)
	case expires != 0 && expires < c.clock-maxTTLShift:
		w.failf("outlived its new TTL: %v: w%d expired at %d", c, wr.number, expires-epoch)
	}
}
