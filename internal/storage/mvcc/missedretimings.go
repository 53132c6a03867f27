package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A change of TTL has the version of the value that it repeats. So it loses to a result that has read that value,
// and the key's home must apply it. Every replica keeps a note until then, since the home may start again or move.

// MissedRetiming is such a note.
type MissedRetiming struct {
	// Source is the version that it repeats.
	Source, ID stamp.Version
	Expires    stamp.Time
	// Past is what its readers take on, and Since is when it was noted.
	Past  stamp.Vector
	Since stamp.Time
}

// RetimingIn returns the change of TTL in a record, or nil if it has none that a result could take on.
func RetimingIn(r *Record) *MissedRetiming {
	if Decided(r) || KindOf(r) != TTLChange || r.Flags&Dead != 0 {
		return nil
	}
	return &MissedRetiming{Source: r.Version, ID: retimingOf(r), Expires: r.Expires}
}

// MissedBy reports whether a record is a result that still has the deadline from before the change, which may be nil.
// One that was decided after the new deadline must not end by it.
func (t *MissedRetiming) MissedBy(r *Record) bool {
	if t == nil || t.Source == (stamp.Version{}) || !Decided(r) {
		return false
	}
	dates := DatesOf(r)
	return dates.Source == t.Source && dates.Retimed.Less(t.ID) && (t.Expires == 0 || dates.Made.Time < t.Expires)
}

func (t *MissedRetiming) asChange(key []byte) *CrossingChange {
	e := &Entry{Key: key, Deps: t.Past, Record: Record{Version: t.Source, Expires: t.Expires}}
	return &CrossingChange{KeptResult: KeptResult{Entry: e, Limit: t.ID}, Since: t.Since}
}

// retiming is the reverse of asChange. It returns nil for any other change.
func (c *CrossingChange) retiming() *MissedRetiming {
	if Decided(&c.Record) || c.Limit == (stamp.Version{}) {
		return nil
	}
	return &MissedRetiming{Source: c.Version, ID: c.Limit, Expires: c.Expires, Past: c.Deps, Since: c.Since}
}

// missedRetimings has the latest of each key.
type missedRetimings struct {
	byKey map[string]*MissedRetiming
	// turns has each key once, in the order in which TendRetimings comes to them.
	turns []string
}

func (m *missedRetimings) add(key []byte, t *MissedRetiming) (added bool) {
	switch old := m.byKey[string(key)]; {
	case old == nil:
		if m.byKey == nil {
			m.byKey = map[string]*MissedRetiming{}
		}
		m.turns = append(m.turns, string(key))
	case t.Source.Less(old.Source), t.Source == old.Source && !old.ID.Less(t.ID):
		return false
	}
	m.byKey[string(key)] = t
	return true
}

// NoteRetiming keeps one, unless the key has a later one.
func (c *Crossings) NoteRetiming(key []byte, t *MissedRetiming) {
	if c.retimings.add(key, t) && c.Changed != nil {
		c.Changed(t.asChange(key))
	}
}

// Retiming returns a key's, or nil. It may be one that no longer matters.
func (c *Crossings) Retiming(key []byte) *MissedRetiming { return c.retimings.byKey[string(key)] }

// TendRetimings goes through so many, and forgets those that keep does not want. That needs no record, since keep will say so again.
func (c *Crossings) TendRetimings(budget int, keep func(key []byte, t *MissedRetiming) bool) {
	m := &c.retimings
	for range min(budget, len(m.turns)) {
		name := m.turns[0]
		if m.turns = m.turns[1:]; keep([]byte(name), m.byKey[name]) {
			m.turns = append(m.turns, name)
		} else if delete(m.byKey, name); len(m.turns) == 0 {
			*m = missedRetimings{}
		}
	}
}
