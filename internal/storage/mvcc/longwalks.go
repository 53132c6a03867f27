package mvcc

// LongestWalk returns about the most entries that a lookup of one key may have to go through. Changes of TTL and fills
// repeat a version, so no bisection skips them. It looks only at the keys that were written last, where a hot one soon shows.
func (s *Store) LongestWalk() (longest int) {
	const sample = 16
	for r := range s.due {
		for _, part := range s.due[r].parts() {
			for _, item := range part[max(len(part)-sample, 0):] {
				if item.entry == nil {
					continue
				}
				if lane := item.entry.lane(); lane.kind == retimingLane || lane.kind == fillLane {
					lists := s.chains.of(item.hash, item.entry.Key).lists()
					if i := indexOf(lists, lane); i >= 0 {
						longest = max(longest, len(lists[i].links))
					}
				}
			}
		}
	}
	return longest
}
