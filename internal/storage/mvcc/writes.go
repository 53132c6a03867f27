package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// writes is the part of a history that has the dots of a key's sets and deletes.
//
// A write that is sent again gets another dot, and must not pass for a new write, which would cancel
// a fill. Only its version tells. No bounded record can keep every version, so this keeps the two highest.
type writes struct {
	// write is the highest version of any set or delete, and own has the dots of its copies.
	write stamp.Version
	own   stamp.Dots
	// prior is the next highest that has any dots, or zero.
	prior     stamp.Version
	priorDots stamp.Dots
	// beaten has the dots of the rest.
	beaten stamp.Dots
}

func (w *writes) merge(o *writes) {
	w.add(o.write, &o.own)
	if !o.priorDots.Empty() {
		w.add(o.prior, &o.priorDots)
	}
	w.beaten.Merge(&o.beaten)
}

func (w *writes) add(version stamp.Version, dots *stamp.Dots) {
	switch {
	case version == w.write:
		w.own.Merge(dots)
	case w.write.Less(version):
		w.addLower(w.write, &w.own)
		w.write, w.own = version, *dots
	default:
		w.addLower(version, dots)
	}
}

// addMarks counts each mark as a copy of its write.
func (w *writes) addMarks(ms marks) {
	for _, m := range ms {
		if m.hasDot() {
			var dot stamp.Dots
			dot.Raise(m.log, m.at)
			w.add(m.Version, &dot)
		}
	}
}

func (w *writes) addLower(version stamp.Version, dots *stamp.Dots) {
	switch {
	case dots.Empty():
	case version == w.prior:
		w.priorDots.Merge(dots)
	case w.prior.Less(version):
		w.beaten.Merge(&w.priorDots)
		w.prior, w.priorDots = version, *dots
	default:
		w.beaten.Merge(dots)
	}
}

func (w *writes) forget(before stamp.Time) {
	w.own.DropBefore(before)
	w.beaten.DropBefore(before)
	if w.priorDots.DropBefore(before); w.priorDots.Empty() {
		w.prior = stamp.Version{}
	}
}

func (w *writes) noWrites() bool { return w.own.Empty() && w.priorDots.Empty() && w.beaten.Empty() }

// raise makes dots cover the writes.
func (w *writes) raise(dots *stamp.Dots) {
	dots.Merge(&w.own)
	dots.Merge(&w.priorDots)
	dots.Merge(&w.beaten)
}

// below returns the highest known version of a write that is lower than v, or zero.
func (w *writes) below(v stamp.Version) stamp.Version {
	switch {
	case w.write.Less(v) && !w.own.Empty():
		return w.write
	case w.prior.Less(v):
		return w.prior
	}
	return stamp.Version{}
}

// names reports whether the miss knows a write by its version, and so excuses every copy.
func (m *Miss) names(v stamp.Version) bool { return v == m.Version || v == m.Replaced }

// Raise takes in a higher write, which its reader found in a commit record.
func (m *Miss) Raise(v stamp.Version) {
	if m.Version.Time != m.Replaced.Time { // otherwise fills have climbed to Version, and it is no write's
		m.Replaced = m.Version
	}
	m.Version = v
}

// sawWrites reports whether the miss saw each of the writes, or another copy of it.
func (m *Miss) sawWrites(w *writes) bool {
	saw := func(v stamp.Version, dots *stamp.Dots) bool { return m.names(v) || m.sawAll(dots) }
	return m.sawAll(&w.beaten) && saw(w.write, &w.own) && saw(w.prior, &w.priorDots)
}
