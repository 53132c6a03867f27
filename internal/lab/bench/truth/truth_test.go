package truth

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestLastWriteMatchesReplay(t *testing.T) {
	for _, s := range []Schedule{{1, 1}, {7, 7}, {100, 3}, {257, 4}} {
		for feed := range s.Feeds {
			last := map[int]uint32{}
			for step := uint32(1); step < 600; step++ {
				last[s.Fare(feed, step)] = step
				for fare := feed; fare < s.Fares; fare += s.Feeds {
					if got := s.LastWrite(fare, step); got != last[fare] {
						t.Fatalf("%v: LastWrite(%d, %d) = %d, want %d", s, fare, step, got, last[fare])
					}
				}
			}
			if len(last) != int(s.owned(feed)) {
				t.Errorf("%v: feed %d wrote %d of its %d fares", s, feed, len(last), s.owned(feed))
			}
		}
	}
}

func TestCheck(t *testing.T) {
	// Feed 0 writes fare 0 at odd steps, and fares 2 and 4 at steps 2 and 4. Run n writes in second n.
	c := Checker{Schedule: Schedule{Fares: 6, Feeds: 2}, Run: 7, Began: 7, Preloaded: 3}
	rng := rand.New(rand.NewPCG(1, 2))
	miss := func(n int) Read { return Read{Key: fmt.Sprint(n), Fare: n} }
	fare := func(n int, run, step uint32, deps ...Mark) Read {
		r := miss(n)
		r.Got = Value{run, step, append(deps, Mark{uint32(n % 2), step}), run}.Encode(nil, r.Key, 50, rng.Uint64())
		return r
	}
	as := func(r Read, class Class, e Expect) Read { r.Class, r.Expect = class, e; return r }
	misplaced, cut := fare(0, 7, 1), fare(0, 7, 1)
	misplaced.Key, cut.Got = "2", cut.Got[:49]

	for _, tc := range []struct {
		name          string
		before, reads []Read
		snapshot      bool
		want          string
	}{
		{"new session may miss", nil, []Read{miss(0)}, false, ""},
		{"going back", []Read{fare(0, 7, 3)}, []Read{fare(0, 7, 1)}, false, Stale},
		{"writer's earlier write", []Read{fare(4, 7, 4)}, []Read{fare(0, 7, 1)}, false, Stale},
		{"oldest allowed", []Read{fare(4, 7, 4)}, []Read{fare(0, 7, 3)}, false, ""},
		{"what the writer read", []Read{fare(1, 7, 1, Mark{0, 3})}, []Read{fare(0, 7, 1)}, false, Stale},
		{"written fare missing", []Read{fare(4, 7, 4)}, []Read{miss(4)}, false, FalseMiss},
		{"preloaded fare missing", []Read{fare(0, 7, 1)}, []Read{miss(2)}, false, FalseMiss},
		{"unwritten fare missing", []Read{fare(0, 7, 1)}, []Read{miss(4)}, false, ""},
		{"earlier run is old", []Read{fare(0, 7, 1)}, []Read{fare(0, 6, 99)}, false, Stale},
		{"overlapping run may win", []Read{fare(0, 7, 1)}, []Read{fare(0, 8, 0)}, false, ""},
		{"earlier run binds nothing", []Read{fare(0, 6, 99)}, []Read{fare(0, 7, 1)}, false, ""},
		{"concurrent gets may differ", nil, []Read{fare(0, 7, 1), fare(4, 7, 4)}, false, ""},
		{"a snapshot may not", nil, []Read{fare(0, 7, 1), fare(4, 7, 4)}, true, Torn},
		{"own write", nil, []Read{as(fare(0, 7, 1), Own, Expect{2, true})}, false, Stale},
		{"own delete", nil, []Read{as(fare(0, 7, 1), Own, Expect{2, false})}, false, Undeleted},
		{"shared key vanishes", nil, []Read{as(miss(0), Shared, Expect{Present: true})}, false, FalseMiss},
		{"another key's value", nil, []Read{misplaced}, false, Corrupt},
		{"truncated", nil, []Read{cut}, false, Corrupt},
	} {
		var past Past
		if wrong := c.Check(&past, tc.before, false); wrong != nil {
			t.Fatalf("%s: setup: %v", tc.name, wrong)
		}
		got := ""
		for _, w := range c.Check(&past, tc.reads, tc.snapshot) {
			got += w.Kind
		}
		if got != tc.want {
			t.Errorf("%s: got %q, want %q", tc.name, got, tc.want)
		}
	}
}

func TestStaleReadNamesAnotherRun(t *testing.T) {
	c := Checker{Schedule: Schedule{Fares: 1, Feeds: 1}, Run: 7, Began: 7, Preloaded: 1}
	for run, want := range map[uint32]string{6: "written by another run", 7: "got version 0"} {
		past := Past{{Feed: 0, Step: 3}}
		wrong := c.Check(&past, []Read{{Key: "fare", Got: Value{Run: run}.Encode(nil, "fare", 50, 1)}}, false)
		if len(wrong) != 1 || wrong[0].Kind != Stale || !strings.Contains(wrong[0].Detail, want) {
			t.Errorf("a preloaded value of run %d: got %v, want a stale read that says %q", run, wrong, want)
		}
	}
}
