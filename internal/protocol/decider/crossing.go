package decider

import (
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A write and a result cross if each is made before the other has arrived. The higher version then wins,
// which is wrong in two cases. The result may overrule the write; see mvcc.Overrules. And a change of TTL
// has the version of the value that the decision read, but must not be lost. No order of versions can
// put that right, so the home does: it writes the result again, above the write or with that deadline.
//
// Each of its replicas notes a crossing as the second of the two arrives. Decisions allow for it
// from then on, and a batch mends it even if no call comes.

// crossing is a key that may need that.
type crossing struct {
	// retiming is the latest change of the TTL of a result's source.
	retiming retiming
	// dueAt is when it was first found that a batch could mend it, or zero.
	dueAt stamp.Time
}

type retiming struct {
	source, id stamp.Version
	expires    stamp.Time
	past       stamp.Vector
}

// missedBy reports whether a record is a result that still has the deadline from before the change.
// One that was decided after the new deadline must not end by it.
func (t *retiming) missedBy(r *mvcc.Record) bool {
	if t.source == (stamp.Version{}) || !mvcc.Decided(r) {
		return false
	}
	dates := mvcc.DatesOf(r)
	return dates.Source == t.source && dates.Retimed.Less(t.id) && (t.expires == 0 || mvcc.DateOf(r).Time < t.expires)
}

func (d *Decider) crossingOf(key []byte) *crossing {
	if d.crossings[string(key)] == nil {
		d.crossings[string(key)] = new(crossing)
	}
	return d.crossings[string(key)]
}

// MayMend reports whether this region is a key's home, and needs no operator's word to decide it.
func (d *Decider) MayMend(key []byte) bool {
	rule := d.Env.Scopes.HomeOf(key, d.Env.Map)
	return rule.Region == d.home && !d.Halted() && !d.homes().Awaits(rule.Halt.At) && d.unreleased(&rule).At == 0
}

// Crossed says that a result may overrule a key's record. The replica repeats that until it is mended.
func (d *Decider) Crossed(key []byte) {
	if len(d.crossings) < maxMending {
		d.crossingOf(key)
	}
}

// CrossedByRetiming notes a change of TTL, with the past of its readers, if a result has missed it.
func (d *Decider) CrossedByRetiming(key []byte, result, change *mvcc.Record, past stamp.Vector) {
	t := retiming{source: change.Version, id: mvcc.RetimedBy(change), expires: change.Expires, past: past}
	if !t.missedBy(result) {
		return
	}
	if x := d.crossingOf(key); x.retiming.source != t.source || x.retiming.id.Less(t.id) {
		x.retiming = t
	}
}

// tendCrossings forgets those that no longer matter, and reports whether this replica is to mend any now.
func (d *Decider) tendCrossings() (due bool) {
	patience := finishAfter
	if len(d.crossings) > maxMending/2 && d.Env.Mono-d.seenAt < finishAfter {
		patience = mendManyAfter
	}
	for _, name := range slices.Sorted(maps.Keys(d.crossings)) {
		key, x := []byte(name), d.crossings[name]
		ready, pending := d.judgeCrossing(key, x)
		switch rule := d.Env.Scopes.HomeOf(key, d.Env.Map); {
		case !ready && !pending, !d.MayMend(key):
			delete(d.crossings, name)
		case !ready, d.awaitsRelease(&rule), d.Env.Scopes.Fences(key): // replicas would outbid each other in vain
			x.dueAt = 0
		case x.dueAt == 0:
			x.dueAt, due = d.Env.Mono, due || d.turn.stage != idle
		default:
			due = due || d.turn.stage != idle || d.Env.Mono-x.dueAt > patience
		}
	}
	return due
}

// judgeCrossing reports whether a batch would mend it, and whether one might once the write is shown.
func (d *Decider) judgeCrossing(key []byte, x *crossing) (ready, pending bool) {
	top := d.Replica.Highest(key)
	retimes := x.retiming.missedBy(&top) && mvcc.Live(&top, d.Replica.Clock())
	found := d.Replica.Read(key)
	if found == nil {
		return false, true
	}
	shown := &found.Record
	ready = found.Overruling != nil && found.Overruling.Version.Time > d.LostAt() ||
		x.retiming.missedBy(shown) && mvcc.Live(shown, d.Replica.Clock()) && d.Replica.Arrived(&x.retiming.past)
	return ready, retimes
}

// mendCrossings gives the batch a result for each that is due, as far as it has room.
func (d *Decider) mendCrossings(b *batch) {
	for _, name := range slices.Sorted(maps.Keys(d.crossings)) {
		key, scopes := []byte(name), d.Env.Scopes
		rule := scopes.HomeOf(key, d.Env.Map)
		if d.crossings[name].dueAt == 0 || b.bytes >= batchBytes || b.work >= batchWork || rule.Region != d.home || scopes.Of(key) != d.Regions || scopes.Fences(key) {
			continue
		}
		if title := d.titleTo(&rule, b); title.clear {
			d.cellOf(key, b, title.lostAt)
		}
	}
}

// retimeCell reports whether it has given a new cell a deadline that its record had missed.
func (d *Decider) retimeCell(c *cell, base *mvcc.Record, b *batch) bool {
	x := d.crossings[string(c.key)]
	if x == nil || !c.state.Found || !x.retiming.missedBy(base) || !d.Replica.Arrived(&x.retiming.past) {
		return false
	}
	t := &x.retiming
	c.past.Merge(&t.past)
	if c.state.Deadline, c.dates.Retimed = t.expires, t.id; t.expires != 0 && t.expires <= b.Time {
		c.state, c.dates.Source, c.dates.Created = keycmd.State{}, stamp.Version{}, stamp.Version{}
	}
	return true
}
