package mvcc

// of returns the chain that has key's entries, if it has any. Otherwise that is nil, or another key's.
func (t *chains) of(hash uint64, _ []byte) *chain { return t.get(hash) }
