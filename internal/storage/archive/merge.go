package archive

import (
	"math/bits"
	"slices"
)

// fanIn is how many runs of about one size are merged. A tombstone is rewritten
// once for each such step in size, and a lookup reads up to fanIn runs of each.
const (
	fanInBits = 2
	fanIn     = 1 << fanInBits
)

// merge is a merge under way. Its inputs stay in the archive until it ends.
type merge struct {
	inputs []*run
	output run
	at     position
}

func (r *run) tier() int { return bits.Len(uint(len(r.pages))) / fanInBits }

// nextMerge returns the merge of the smallest tier that is full, or nil.
func (a *Archive) nextMerge() *merge {
	var counts [bits.UintSize/fanInBits + 1]int
	for _, r := range a.runs {
		counts[r.tier()]++
	}
	tier := slices.IndexFunc(counts[:], func(n int) bool { return n >= fanIn })
	if tier < 0 {
		return nil
	}
	m := new(merge)
	for _, r := range a.runs {
		if r.tier() == tier {
			m.inputs = append(m.inputs, r)
			m.output.merge(&r.Bounds)
		}
	}
	return m
}

// Merge takes steps of merging until they have read about so many tombstones, or
// no merge is due. It returns how many they read.
func (a *Archive) Merge(budget int) (read int, err error) {
	for read < budget {
		if a.merging == nil {
			a.merging = a.nextMerge()
		}
		m := a.merging
		if m == nil {
			break
		}
		items, end := a.read(m.inputs, m.at)
		read += len(items) + 1
		items = slices.DeleteFunc(items, func(item Item) bool { return a.rules.Lapse(&item.Record) < a.purged })
		if err := m.output.add(a.space, items); err != nil {
			a.abandonMerge()
			return read, err
		}
		m.at = end
		if end == End {
			a.merging, a.runs = nil, append(a.runs, &m.output)
			a.drop(func(r *run) bool { return slices.Contains(m.inputs, r) || len(r.pages) == 0 })
		}
	}
	return read, nil
}

func (a *Archive) abandonMerge() {
	if a.merging != nil {
		a.merging.output.free(a.space)
		a.merging = nil
	}
}
