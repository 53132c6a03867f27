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
// Each replica notes a crossing as the second of the two arrives. Decisions allow for it
// from then on, and a batch mends it even if no call comes.

// crossing is a key that may need that.
type crossing struct {
	// dueAt is when it was first found that a batch could mend it, or zero.
	dueAt stamp.Time
}

// MayMend reports whether this region is a key's home, and needs no operator's word to mend it.
// A halt that hides no value is no reason to wait, since a mend grants nothing.
func (d *Decider) MayMend(key []byte) bool {
	rule := d.Env.Scopes.HomeOf(key, d.Env.Map)
	return rule.Region == d.home && !d.homes().Awaits(d.Replica.HiddenBelow()) && !d.homes().Awaits(rule.Halt.At) && d.unreleased(&rule).At == 0
}

// Crossed says that a key may need that. The replica repeats it until the key is mended.
func (d *Decider) Crossed(key []byte) {
	if len(d.crossings) < maxMending {
		d.CrossedByRetiming(key)
	}
}

// CrossedByRetiming is Crossed for a key that must not wait its turn, since readers see its old deadline meanwhile.
func (d *Decider) CrossedByRetiming(key []byte) {
	if d.crossings[string(key)] == nil {
		d.crossings[string(key)] = new(crossing)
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
		ready, pending := d.judgeCrossing(key)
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
func (d *Decider) judgeCrossing(key []byte) (ready, pending bool) {
	found := d.Replica.Read(key)
	if found == nil {
		return false, true
	}
	shown, t := &found.Record, found.Retiming
	ready = found.Overruling != nil && found.Overruling.Version.Time > d.Replica.HiddenBelow() ||
		t.MissedBy(shown) && mvcc.Live(shown, d.Replica.Clock()) && d.Replica.Arrived(&t.Past)
	top := d.Replica.Highest(key)
	return ready, t.MissedBy(&top) && mvcc.Live(&top, d.Replica.Clock())
}

// mendCrossings gives the batch a result for each that is due, as far as it has room.
func (d *Decider) mendCrossings(b *batch) {
	for _, name := range slices.Sorted(maps.Keys(d.crossings)) {
		key, scopes := []byte(name), d.Env.Scopes
		rule := scopes.HomeOf(key, d.Env.Map)
		if d.crossings[name].dueAt == 0 || b.bytes >= batchBytes || b.work >= batchWork || rule.Region != d.home || scopes.Of(key) != d.Regions || scopes.Fences(key) {
			continue
		}
		if title := d.titleInherited(&rule, b); title.clear && d.MayMend(key) {
			d.cellOf(key, b, title.lostAt)
		}
	}
}

// retimeCell reports whether it has given a new cell a deadline that its record had missed.
func (d *Decider) retimeCell(c *cell, base *mvcc.Record, t *mvcc.MissedRetiming, b *batch) bool {
	if !c.state.Found || !t.MissedBy(base) || !d.Replica.Arrived(&t.Past) {
		return false
	}
	c.past.Merge(&t.Past)
	if c.state.Deadline, c.dates.Retimed = t.Expires, t.ID; t.Expires != 0 && t.Expires <= b.Time {
		c.state, c.dates.Source = keycmd.State{}, stamp.Version{}
	}
	return true
}
