package mvcc

import "slices"

// A set with no revision is a value. Every read returns it, so no fill replaces it.
//
// A set with a revision is a hint: a copy of a database row, which may have arrived late and so be
// older than a row that some session has been given. A read that can turn to the database takes a
// hint for a miss, and its fill replaces the hint with the primary's row.

// IsHint reports whether r is a hint.
func IsHint(r *Record) bool {
	_, items := cutLead(r.History)
	return len(items) > 0 && items[0] == itemHint
}

// InheritDispute makes a hint of a new fill.
func InheritDispute(fill *Record) {
	h := historyOf(fill)
	h.hint = true
	fill.History = h.appendTo(nil, fill)
}

// MarkReleasedHint makes a hint of a set that was stored with a revision by release 6069996 or an earlier
// one. Those had no itemHint, so the key's revisions must tell. A set that gave none has counted as unrevised.
//
// That proof is lost if an unrevised fill raced the set, or its dots were forgotten. If the record is
// surely of such a release, it is then taken for a hint: that costs a load, and a value would stay for good.
func MarkReleasedHint(r *Record, surelyReleased bool) {
	if r.Flags != 0 || Decided(r) || len(r.History) == 0 || IsHint(r) {
		return
	}
	h := historyOf(r)
	made := h.own.Max()
	mayHaveGiven := len(h.revisions) > 0 && h.revisions.latest() >= made
	gaveNone := made != 0 && h.unrevised == made
	if h.revision != 0 || mayHaveGiven && !gaveNone && (surelyReleased || h.unrevised < made) {
		_, items := cutLead(r.History)
		r.History = slices.Concat(r.History[:len(r.History)-len(items)], []byte{itemHint}, items)
	}
}
