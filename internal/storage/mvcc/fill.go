package mvcc

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A fill takes a version just above the one that its miss saw, so every higher
// write beats it. That leaves a write that the miss did not see and that is
// lower still, because its writer's clock was behind or its ID was old. Such a
// write spoils the fill, and the replica that notices withdraws the fill.
type fills struct {
	anyFill bool
	// losers records the stamps of settled writes that a version with no value
	// beats, or may yet beat: a fill that is still on its way may not have seen
	// them. The younger generation comes first.
	losers [2]*generation
	// HoldFills keeps fills from settling but by SettleFills, and held are those
	// that are due. It is for a horizon that runs ahead of the entries: a settled
	// fill takes any lower write that comes for a rival, even one that its miss saw.
	HoldFills bool
	held      []*Entry
}

// SettleFills settles the fills that were held and that horizon covers.
func (s *Store) SettleFills(horizon *stamp.Vector) {
	s.held = slices.DeleteFunc(s.held, func(e *Entry) bool {
		covered := e.Safe <= horizon[e.Origin] && horizon.Covers(&e.Deps)
		if covered {
			s.collapse(e)
		}
		return covered
	})
}

const (
	// PromptWithin is how far a write's stamp may trail its version before the
	// write is remembered. For the rest, the version tells the stamp well enough.
	PromptWithin = 20 * stamp.Millisecond
	// versionLead is the most that a version can lead its write's stamp.
	versionLead = 300 * stamp.Millisecond
)

// FillVersion returns the version for a fill whose miss saw the version seen.
// Different fills of one miss get different versions, so that replicas agree on
// one, and each leaves the next version free for its withdrawal.
func FillVersion(seen stamp.Version, value []byte, expires stamp.Time) stamp.Version {
	step := 1 + 2*((xxhash.Sum64(value)+uint64(expires))%(1<<24))
	v := stamp.Version{Time: seen.Time, Rand: seen.Rand + step}
	if v.Rand < seen.Rand {
		v.Time++
	}
	return v
}

// Spoiled reports whether a write that the store holds spoils a fill. Its entry
// is nil if it has settled.
func (s *Store) Spoiled(hash uint64, key []byte, fill *Record, e *Entry) bool {
	for _, g := range s.losers {
		if e != nil && s.missed(e, g.rivals(hash, fill)) {
			return true
		}
	}
	// A write can settle before the delete that the miss saw arrives from afar.
	if r, ok := s.settled.Get(hash, key); ok && e != nil && isWrite(&r) && r.Version.Less(fill.Version) &&
		r.Version.Time+PromptWithin > fill.Version.Time-versionLead && !follows(fill, r.Version) {
		if s.missed(e, s.stampBound(&r)) {
			return true
		}
	}
	for other := range s.chains.get(hash).all(key) {
		// The write may have settled, and left only a withdrawal that is not in view.
		if spoils(other, fill, e) || other.Version == fill.Version.Next() {
			return true
		}
	}
	return false
}

// missed reports whether a fill's miss may not have seen a settled write with these
// stamps. Every read sees those of a sealed region, whose watermark has stopped.
func (s *Store) missed(fill *Entry, stamps stamp.Vector) bool {
	for r := range stamps {
		if stamps[r] > fill.Seen[r] && s.Sealed&(1<<r) == 0 {
			return true
		}
	}
	return false
}

// Spoilt yields the fills that e, just added, shows to be unsafe: e itself, or
// those that beat e without having seen it. A view may show any of them.
func (s *Store) Spoilt(e *Entry) iter.Seq2[Record, *Entry] {
	return func(yield func(Record, *Entry) bool) {
		switch {
		case !s.anyFill:
		case e.Flags&Filled != 0:
			if s.Spoiled(e.Hash, e.Key, &e.Record, e) {
				yield(e.Record, e)
			}
		default:
			if r, ok := s.settled.Get(e.Hash, e.Key); ok && spoils(e, &r, nil) && !yield(r, nil) {
				return
			}
			c := s.chains.get(e.Hash)
			if c.many == nil || c.many.fills == 0 {
				return
			}
			for other := range c.all(e.Key) {
				if spoils(e, &other.Record, other) && !yield(other.Record, other) {
					return
				}
			}
		}
	}
}

func spoils(write *Entry, fill *Record, e *Entry) bool {
	if fill.Flags&Filled == 0 || !isWrite(&write.Record) || !write.Version.Less(fill.Version) {
		return false
	}
	return (e == nil || write.Safe > e.Seen[write.Origin]) && !follows(fill, write.Version)
}

// follows reports whether write is the very one that a fill's miss saw. Its
// copies may have stamps that the miss did not cover.
func follows(fill *Record, write stamp.Version) bool {
	return fill.Flags&Filled != 0 && FillVersion(write, fill.Value, fill.Expires) == fill.Version
}

// noteSettled remembers e, which has just settled, or the record old that it
// replaced, if a fill that is on its way may not have seen that write.
func (s *Store) noteSettled(e *Entry, old *Record, stored bool, top *Entry) {
	winner := old
	if stored {
		winner = &top.Record
		if s.erasable(&e.Record) && old.Version.Less(e.Version) && old.Version.Time+PromptWithin > e.From && isWrite(old) {
			s.noteLoser(e.Hash, old, s.stampBound(old))
		}
	}
	lost := e.Version.Less(winner.Version) && s.erasable(winner) && !follows(winner, e.Version)
	// An entry made from a copied record has a stamp that is not its own.
	late := e.Safe > e.Version.Time+PromptWithin && e.Deps[e.Origin] < e.From
	if isWrite(&e.Record) && (lost || late) {
		var at stamp.Vector
		at[e.Origin] = e.Safe
		s.noteLoser(e.Hash, &e.Record, at)
	}
}

// isWrite reports whether r comes from a Set or a Del.
func isWrite(r *Record) bool { return r.Flags&(Filled|Withdrawal) == 0 && r.Version != stamp.Version{} }

// erasable reports whether r is a fill, or may soon give a miss.
func (s *Store) erasable(r *Record) bool {
	return r.Flags&Filled != 0 || !Live(r, s.Horizon.Max()+stamp.Second)
}

// stampBound covers the stamp of a settled write, unless that is among the losers.
func (s *Store) stampBound(r *Record) stamp.Vector {
	bound := s.Horizon
	for region, t := range bound {
		bound[region] = min(t, r.Version.Time+PromptWithin)
	}
	return bound
}

func (s *Store) noteLoser(hash uint64, write *Record, at stamp.Vector) {
	if s.erasable(write) {
		s.youngest().addErasure(hash, erasure{write.Version, at})
	} else {
		s.youngest().add(hash, at)
	}
}

func (s *Store) youngest() *generation {
	if s.losers[0] == nil {
		s.losers[0] = &generation{erasures: map[uint64]erasure{}}
	}
	return s.losers[0]
}

// ForgetLosers ages the record of lost writes. Calls must be at least as far
// apart as a miss and its fill may be.
func (s *Store) ForgetLosers() { s.losers[0], s.losers[1] = nil, s.losers[0] }
