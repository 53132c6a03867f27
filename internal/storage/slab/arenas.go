package slab

// Arenas are all of one owner's. They share nothing, so each may be used by another goroutine.
type Arenas []*Arena

// Bytes adds up theirs.
func (as Arenas) Bytes() (bytes int64) {
	for _, a := range as {
		bytes += a.Bytes()
	}
	return bytes
}

// LiveBytes adds up theirs.
func (as Arenas) LiveBytes() (bytes int64) {
	for _, a := range as {
		bytes += a.LiveBytes()
	}
	return bytes
}

// Groom shares the budget among them, and reports whether all are then Packed.
func (as Arenas) Groom(budgetBytes int) (packed bool) {
	packed = true
	for _, a := range as {
		a.Groom(budgetBytes / len(as))
		packed = packed && a.Packed()
	}
	return packed
}

// Lend shares the bytes among them.
func (as Arenas) Lend(bytes int64) {
	for _, a := range as {
		a.Lend(bytes / int64(len(as)))
	}
}

// Close closes each.
func (as Arenas) Close() {
	for _, a := range as {
		a.Close()
	}
}
