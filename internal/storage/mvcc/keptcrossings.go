package mvcc

import (
	"iter"
	"maps"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Once the write of a crossing has settled, nothing else has its result. So crossings are part of
// a replica's data: its journal has each change, and its checkpoints and copies have those that are open.

// CrossingChange adds a result to the crossing of its Entry's key. If that is no result, it is another
// record of the key, without its value. If it has no version either, the crossing has ended.
// If it is no result but has a Limit, it is a MissedRetiming with that ID.
type CrossingChange struct {
	KeptResult
	// Since and Stable are those of the crossing's Wait.
	Since, Stable stamp.Time
}

func (c *Crossings) tell(x *crossing, k KeptResult) {
	if c.Changed != nil {
		c.Changed(&CrossingChange{k, x.Since, x.Stable})
	}
}

// Empty reports whether there is nothing to keep.
func (c *Crossings) Empty() bool { return !c.Any() && len(c.retimings.turns) == 0 }

// Keys returns those that have something.
func (c *Crossings) Keys() []string {
	keys := slices.AppendSeq(slices.Clone(c.retimings.turns), maps.Keys(c.byKey))
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Of yields the changes that make up a key's.
func (c *Crossings) Of(key []byte) iter.Seq[*CrossingChange] {
	return func(yield func(*CrossingChange) bool) {
		x := c.byKey[string(key)]
		for i := 0; x != nil && i < len(x.results); i++ {
			if !yield(&CrossingChange{x.results[i], x.Since, x.Stable}) {
				return
			}
		}
		if t := c.Retiming(key); t != nil {
			yield(t.asChange(key))
		}
	}
}

// Redo makes a journalled change again. It does not look at the store's records, which a replay may have put off.
func (c *Crossings) Redo(s *Store, change *CrossingChange) {
	x := c.byKey[string(change.Key)]
	switch t := change.retiming(); {
	case t != nil:
		c.retimings.add(change.Key, t)
		return
	case Decided(&change.Record):
		if x == nil {
			x = c.begin(change.Key, nil, nil)
		}
		x.add(change.KeptResult, &s.Horizon)
	case x == nil:
		return
	case change.Version == stamp.Version{}:
		delete(c.byKey, string(change.Key))
		return
	default:
		x.meet(&change.Record)
	}
	c.setWait(x, Wait{Since: change.Since, Stable: change.Stable})
}

// Redone follows the last Redo.
func (c *Crossings) Redone() {
	if c.turns, c.left = slices.Sorted(maps.Keys(c.byKey)), 0; !c.Any() {
		c.forgetResults()
	}
}

// Adopt takes a result from another replica's crossing, and judges it by all that the store has of its key.
func (c *Crossings) Adopt(s *Store, change *CrossingChange) {
	if t := change.retiming(); t != nil {
		c.NoteRetiming(change.Key, t)
	}
	if !Decided(&change.Record) {
		return
	}
	key, hash := change.Key, change.Hash
	s.tapKey(key)
	s.RecallAbsent(hash, key)
	_, top := s.Find(hash, key, &Everything)
	held := s.allOf(hash, key, top)
	x := c.byKey[string(key)]
	if x == nil {
		later := slices.DeleteFunc(resultsAround(held, change.Version), func(e *Entry) bool { return !change.Version.Less(e.Version) })
		x = c.begin(key, later, slices.Clone(held))
	}
	change.meetAll(held)
	x.add(change.KeptResult, &s.Horizon)
	c.setWait(x, Wait{Since: max(x.Since, change.Since), Stable: change.Stable})
	for _, k := range x.results {
		c.tell(x, k)
	}
}
