package mvcc

// A message's write counts as made at its stamp, and so must lose to a later decision, although its
// version is higher than the result's. It is marked, so that replicas can tell; see crossings.go.
// A key's history keeps its highest other write, which was right to replace a result that missed it.

// MarkOfMessage marks a new set or delete.
func MarkOfMessage(write *Record) { write.History = append(newHistory(write), itemOfMessage) }

// OfMessage reports whether a record has that mark.
func OfMessage(r *Record) bool {
	return len(r.History) > 0 && r.Flags&Filled == 0 && !Decided(r) && historyOf(r).ofMessage
}
