package history

import "slices"

// findCycle looks for writes to one key that must each beat the next, in a ring.
// Replicas that converge rank a key's writes in one order, so there can be none.
// It returns each write of the ring, followed by the operation that ranked it.
func findCycle(writes []*write) []*Op {
	done := map[*write]bool{}
	var path []*write
	var visit func(w *write) []*write
	visit = func(w *write) []*write {
		if done[w] {
			return nil
		}
		if i := slices.Index(path, w); i >= 0 {
			return path[i:]
		}
		path = append(path, w)
		for v := range w.beats {
			if ring := visit(v); ring != nil {
				return ring
			}
		}
		path, done[w] = path[:len(path)-1], true
		return nil
	}
	for _, w := range writes {
		var evidence []*Op
		ring := visit(w)
		for i, v := range ring {
			evidence = append(evidence, v.Op, v.beats[ring[(i+1)%len(ring)]])
		}
		if ring != nil {
			return slices.Compact(evidence)
		}
	}
	return nil
}
