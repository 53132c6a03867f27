package stamp

import (
	"cmp"
	"slices"
)

// Interval holds the times after From, up to and including To.
type Interval struct{ From, To Time }

const (
	// MaxIntervals bounds the size of an Intervals.
	MaxIntervals = 1024
	// MaxRecent bounds one that every ping carries.
	MaxRecent = 16
)

// Intervals is a set of times, as disjoint intervals in order. Its methods never
// change an array that a copy of the slice may share, except Extend.
type Intervals []Interval

// Has reports whether t is in the set. It is quickest for recent times.
func (set Intervals) Has(t Time) bool {
	for _, in := range slices.Backward(set) {
		if in.From < t {
			return t <= in.To
		}
	}
	return false
}

// Meets reports whether some time is in both sets.
func (set Intervals) Meets(other Intervals) bool {
	for i, j := len(set)-1, len(other)-1; i >= 0 && j >= 0; {
		switch {
		case set[i].From >= other[j].To:
			i--
		case other[j].From >= set[i].To:
			j--
		default:
			return true
		}
	}
	return false
}

// Union returns the times that are in the set or in more. If that takes over
// MaxIntervals, the oldest gaps are filled in.
func (set Intervals) Union(more ...Interval) Intervals {
	set = set.join(more...)
	for len(set) > MaxIntervals {
		set = set.fill(0)
	}
	return set
}

// briefGap is the longest gap that Recent fills in.
const briefGap = 400 * Millisecond

// Recent is Union for a set of at most MaxRecent that must keep its long gaps. It makes
// room by filling in the oldest brief one, or else by dropping the oldest interval.
func (set Intervals) Recent(more ...Interval) Intervals {
	for _, in := range more {
		if set = set.join(in); len(set) > MaxRecent {
			set = set.shrink()
		}
	}
	return set
}

func (set Intervals) shrink() Intervals {
	for i := range len(set) - 1 {
		if set[i+1].From-set[i].To <= briefGap {
			return set.fill(i)
		}
	}
	return set[1:]
}

// fill joins interval i to the next, in place.
func (set Intervals) fill(i int) Intervals {
	set[i+1].From = set[i].From
	return slices.Delete(set, i, i+1)
}

// join returns the union in a new array, unless there is no more.
func (set Intervals) join(more ...Interval) Intervals {
	if len(more) == 0 {
		return set
	}
	all := slices.Concat(set, more)
	slices.SortFunc(all, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	joined := all[:0]
	for _, in := range all {
		switch last := len(joined) - 1; {
		case in.From >= in.To:
		case last >= 0 && in.From <= joined[last].To:
			joined[last].To = max(joined[last].To, in.To)
		default:
			joined = append(joined, in)
		}
	}
	return joined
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
