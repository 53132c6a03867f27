package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write or a fill may give the revision of its row in the user's database. A fill
// that gives one is dead wherever a higher one has been given too, so a row from a
// lagging standby cannot be cached. Revisions do not order sets and deletes.
//
// Replicas purge a tombstone at different moments, and must still agree on a fill.
// So only revisions that were given from the fill's Floor on count against it here.
// Its miss had seen the earlier ones, and its entry server judged it by those.

// Revision is a row's revision plus one. Zero stands for none.
type Revision uint64

// Below reports whether r is given, and is lower than known.
func (r Revision) Below(known Revision) bool { return r != 0 && r < known }

// given is a revision with the stamp of the entry that gave it.
type given struct {
	revision Revision
	at       stamp.Time
}

func (g given) covers(o given) bool { return g.revision >= o.revision && g.at >= o.at }

// revisions is a Pareto front: each element is lower and later than the one before.
// It has one element while a key's revisions arrive in order.
type revisions []given

// with returns the front that also covers g. It may change the elements of rs.
func (rs revisions) with(g given) revisions {
	if slices.ContainsFunc(rs, func(o given) bool { return o.covers(g) }) {
		return rs
	}
	rs = slices.DeleteFunc(rs, g.covers)
	at := 0
	for at < len(rs) && rs[at].at < g.at {
		at++
	}
	return slices.Insert(rs, at, g)
}

func (p *past) mergeRevisions(o *past) {
	if len(p.revisions)+len(o.revisions) > 0 {
		p.unrevised = max(p.lastUnrevised(), o.lastUnrevised())
	}
	for _, g := range o.revisions {
		p.revisions = p.revisions.with(g)
	}
	p.boundRevisions()
}

// boundRevisions has the highest revision count for a little longer, in place of the next. Whatever
// gave that one must not pass for having given the highest, so it counts as having given none.
func (p *past) boundRevisions() {
	for rs := p.revisions; len(rs) > maxRevisions; rs = p.revisions {
		rs[1].revision = rs[0].revision
		p.revisions, p.unrevised = rs[1:], max(p.unrevised, rs[1].at)
	}
}

// highestSince returns the highest revision that was given at or after t.
func (rs revisions) highestSince(t stamp.Time) Revision {
	for _, g := range rs {
		if g.at >= t {
			return g.revision
		}
	}
	return 0
}

func (rs revisions) highest() Revision { return rs.highestSince(0) }

func (rs revisions) latest() stamp.Time {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].at
}

// without drops what was given before t, except the highest. An entry that repeats a fill
// would otherwise give its revision anew.
func (rs revisions) without(t stamp.Time) revisions {
	for len(rs) > 1 && rs[1].at < t {
		rs = slices.Delete(rs, 1, 2)
	}
	return rs
}

// outdo reports whether each of others is covered by a different element of rs.
func (rs revisions) outdo(others revisions) bool {
	for _, o := range others {
		if !slices.ContainsFunc(rs, func(g given) bool { return g != o && g.covers(o) }) {
			return false
		}
	}
	return true
}

// lastUnrevised returns when the key was last written or filled with no revision. Its row
// may then have had any. Without revisions, every dot is of such a write or fill.
func (p *past) lastUnrevised() stamp.Time {
	if len(p.revisions) > 0 {
		return p.unrevised
	}
	return p.lastDot()
}

// SetRevision gives a new set or delete its revision, if it has one. That makes a hint of a set.
func SetRevision(write *Record, revision Revision) {
	if revision != 0 {
		w := historyWriter{}
		if write.Flags&Dead == 0 {
			w.number(itemHint, 0)
		}
		w.revision(itemRevision, 0, revision)
		write.History = w.data
	}
}

// highestRevision returns the highest revision that the entry brings.
func (e *Entry) highestRevision() Revision {
	if len(e.History) == 0 {
		return 0
	}
	return e.history().revisions.highest()
}

// raiseRevision returns the highest of known and the revisions of key's entries.
func (c *chain) raiseRevision(key []byte, known Revision) Revision {
	for _, list := range c.lists() {
		for i := len(list.links) - 1; i >= 0 && list.revision > known; i-- {
			if e := list.links[i].entry; string(e.Key) == string(key) {
				known = max(known, e.highestRevision())
			}
		}
	}
	return known
}
