package wal

// HasBefore reports whether DropBefore would have anything to drop.
func (j *Journal) HasBefore(mark uint64) bool {
	j.syncMu.Lock()
	defer j.syncMu.Unlock()
	return j.manifest.First < mark
}

// NextMark returns what the next Rotate will, if no other comes between.
func (j *Journal) NextMark() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.number + 1
}
