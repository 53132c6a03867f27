package stamp

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIntervalsAgreeWithASetOfTimes(t *testing.T) {
	const end = 2 * MaxRecent // too few times for a gap to be filled in
	random := rand.New(rand.NewPCG(1, 2))
	var set Intervals
	var want [end + 1]bool
	for range 5000 {
		from := Time(random.IntN(end))
		in, how := Interval{from, from + 1 + Time(random.IntN(min(end-int(from), 5)))}, random.IntN(3)
		shared, before := set, slices.Clone(set)
		switch how {
		case 0:
			set = set.Without(in)
		case 1:
			set = set.Union(in)
		default:
			set.Extend(in)
		}
		if how < 2 && !slices.Equal(shared, before) {
			t.Fatalf("%v became %v under a copy", before, shared)
		}
		for at := range Time(end + 1) {
			if in.From < at && at <= in.To {
				want[at] = how != 0
			}
			if set.Has(at) != want[at] {
				t.Fatalf("%v after %v: Has(%d) is not %t", set, in, at, want[at])
			}
		}
	}
}

func TestTooManyIntervalsLoseTheirOldestGaps(t *testing.T) {
	var set Intervals
	for i := range Time(MaxIntervals + 2) {
		set = set.Union(Interval{10 * i, 10*i + 1})
	}
	if len(set) != MaxIntervals || set[0] != (Interval{0, 21}) {
		t.Errorf("got %v", set)
	}
}

func TestRecentIntervalsFillOnlyBriefGaps(t *testing.T) {
	for gap, want := range map[Time]Interval{briefGap: {0, 2*briefGap + 1}, Second: {2 * Second, 2*Second + 1}} {
		var set Intervals
		for i := range Time(MaxRecent + 2) {
			set = set.Recent(Interval{gap * i, gap*i + 1})
		}
		if len(set) != MaxRecent || set[0] != want {
			t.Errorf("got %v", set)
		}
	}
}
