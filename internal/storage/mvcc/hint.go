package mvcc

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
