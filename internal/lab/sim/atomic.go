package sim

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// To the oracle, an atomic write is a write for each key, with the others in its past.
// So whoever has seen one part must be shown them all.

// writeAtomically makes an atomic write of a few keys, and reports whether it did.
func (c *client) writeAtomically() bool {
	w := c.w
	if w.atomics == 0 || !w.percent(w.atomics) || len(w.writes)+4 > oracle.MaxWrites-finalWrites {
		return false
	}
	op := gateway.Op{Kind: gateway.Atomic, Plain: w.percent(w.plain)}
	c.chooseID(&op)
	keys := w.ofOneHome(w.ofOneScope(w.Perm(len(w.keys))[:2+w.IntN(min(len(w.keys), 4)-1)]))
	if len(keys) == 0 {
		return false
	}
	c.deliver(w.issueAtomic(op, keys, c.at, c.session))
	return true
}

// issueAtomic is issue for an atomic write.
func (w *world) issueAtomic(op gateway.Op, keys []int, at *machine, s session) *call {
	var parts []*write
	var all oracle.Set
	for _, key := range keys {
		part := op
		if w.keys[key].deletes && w.percent(40) {
			part.Kind = gateway.Del
		} else if w.keys[key].ttls && w.percent(60) {
			part.TTL = w.spread(2*ms, w.length)
		}
		wr := w.issue(part, key, at, s, nil).write
		parts = append(parts, wr)
		all.Add(wr.number)
	}
	for _, wr := range parts {
		var self oracle.Set
		self.Add(wr.number)
		wr.together, wr.Past.Writes = parts, wr.Past.Writes.Or(all.Without(self))
	}
	w.count("atomic writes issued")
	// A part that stores a value stands for the whole, since only that can get OOM.
	first := parts[max(slices.IndexFunc(parts, func(wr *write) bool { return !wr.Delete }), 0)]
	return &call{m: at, op: op, keys: keys, write: first, session: s}
}

// parts returns the writes that are made together with this one, itself included.
func (wr *write) parts() []*write {
	if wr.together == nil {
		return []*write{wr}
	}
	return wr.together
}

// fillIn gives a call's Op its values.
func (c *call) fillIn() {
	for i, wr := range c.write.parts() {
		wr.visited |= c.regions()
		wr.open++
		if c.op.Kind == gateway.Atomic {
			c.op.Changes = append(c.op.Changes, gateway.Change{Key: c.op.Keys[i], Value: c.m.w.valueOf(wr), TTL: wr.TTL, Delete: wr.Delete})
		} else {
			c.op.Value = c.m.w.valueOf(wr)
		}
	}
}

// besideRecord returns the part of an atomic write whose shard keeps its commit record.
func (w *world) besideRecord(wr *write) *write {
	return slices.MinFunc(wr.together, func(a, b *write) int { return bytes.Compare(w.keys[a.Key].name, w.keys[b.Key].name) })
}

// vanishing returns the writes of keys that a loss on another shard may have erased:
// nobody can tell whether an atomic write whose record was kept there had committed.
func (w *world) vanishing() (all oracle.Set) {
	if w.doomed == 0 {
		return all
	}
	var keys oracle.Set
	for _, wr := range w.writes {
		if wr.together != nil && w.atRisk.Has(w.besideRecord(wr).number) {
			keys.Add(wr.Key)
		}
	}
	for _, wr := range w.writes {
		if keys.Has(wr.Key) {
			all.Add(wr.number)
		}
	}
	return all.Without(w.afterRebuild)
}

// awaitFinished checks that every commit record is retired in the end. If the run is
// longer than Grace, so that they can be told from slow ones, orphaned marks must go too.
func (w *world) awaitFinished() {
	finished := func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool {
			commits, marked := m.node.OpenWrites()
			return commits > 0 || marked > 0 && w.tuning.Grace < second
		})
	}
	if w.atomics == 0 {
		return
	}
	if !w.runUntil(w.now+recoverWithin, finished) {
		w.failf("left open: not every atomic write is finished after %v", recoverWithin.Duration())
	}
	// A value that was applied just now, in any region, would be a rival to a last fill.
	w.awaitSpread(w.now + convergeWithin)
}
