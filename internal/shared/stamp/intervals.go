package stamp

import "slices"

// Interval holds the times after From, up to and including To.
type Interval struct{ From, To Time }

// MaxIntervals bounds the size of an Intervals.
const MaxIntervals = 16

// Intervals is a set of times, as disjoint intervals in order. Its methods never
// change an array that a copy of the slice may share, except Extend.
type Intervals []Interval

// Has reports whether t is in the set.
func (set Intervals) Has(t Time) bool {
	for _, in := range set {
		if in.From < t && t <= in.To {
			return true
		}
	}
	return false
}

// Meets reports whether some time is in both sets.
func (set Intervals) Meets(other Intervals) bool {
	for _, a := range set {
		for _, b := range other {
			if a.From < b.To && b.From < a.To {
				return true
			}
		}
	}
	return false
}

// Union returns the times that are in the set or in more. If that takes over
// MaxIntervals, the oldest gaps are filled in.
func (set Intervals) Union(more ...Interval) Intervals {
	return set.union(more, func(set Intervals) Intervals { return set.fill(0) })
}

// briefGap is the longest gap that Recent fills in.
const briefGap = 400 * Millisecond

// Recent is Union for a set that must keep its long gaps. It makes room by filling in
// the oldest brief one, or else by dropping the oldest interval.
func (set Intervals) Recent(more ...Interval) Intervals {
	return set.union(more, func(set Intervals) Intervals {
		for i := range len(set) - 1 {
			if set[i+1].From-set[i].To <= briefGap {
				return set.fill(i)
			}
		}
		return set[1:]
	})
}

// fill joins interval i to the next, in place.
func (set Intervals) fill(i int) Intervals {
	set[i+1].From = set[i].From
	return slices.Delete(set, i, i+1)
}

func (set Intervals) union(more []Interval, shrink func(Intervals) Intervals) Intervals {
	for _, in := range more {
		if in.From >= in.To {
			continue
		}
		var joined Intervals
		for _, old := range set {
			if old.To < in.From || old.From > in.To {
				joined = append(joined, old)
			} else {
				in = Interval{min(in.From, old.From), max(in.To, old.To)}
			}
		}
		at := slices.IndexFunc(joined, func(old Interval) bool { return old.From > in.To })
		if at < 0 {
			at = len(joined)
		}
		set = slices.Insert(joined, at, in)
		if len(set) > MaxIntervals {
			set = shrink(set)
		}
	}
	return set
}

// Extend is Recent for one interval, in place. It allocates nothing if that begins
// within the last one.
func (set *Intervals) Extend(in Interval) {
	if n := len(*set); n > 0 {
		if last := &(*set)[n-1]; last.From <= in.From && in.From <= last.To {
			last.To = max(last.To, in.To)
			return
		}
	}
	*set = set.Recent(in)
}

// Without returns the times of the set that are in none of cuts.
func (set Intervals) Without(cuts ...Interval) Intervals {
	for _, cut := range cuts {
		var left Intervals
		for _, in := range set {
			if in.From < cut.From {
				left = append(left, Interval{in.From, min(in.To, cut.From)})
			}
			if in.To > cut.To {
				left = append(left, Interval{max(in.From, cut.To), in.To})
			}
		}
		set = left
	}
	return Intervals(nil).Union(set...)
}
