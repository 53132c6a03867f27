package threads

import (
	"runtime"
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	g := governor{most: 4, threads: 4}
	for _, step := range []struct {
		what          string
		load          float64
		windows, want int
	}{
		{"work for several threads", 2, 3 * spanWindows, 4},
		{"a short lull", 0.1, spanWindows / 4, 4},
		{"more work", 2, spanWindows - spanWindows/4, 4},
		{"a peak", 3, 1, 4},
		{"little work for the rest of the span", 0.8, spanWindows - 1, 1},
		{"work that one thread keeps up with", 0.85, 3 * spanWindows, 1},
		{"a burst", 1, 1, 4},
		{"most of a quiet span", 0.1, spanWindows - 1, 4},
		{"its end", 0.1, 1, 1},
	} {
		before, changed := g.threads, false
		for range step.windows {
			changed = g.note(step.load) || changed
		}
		if g.threads != step.want || changed != (before != step.want) {
			t.Fatalf("after %s: %d threads, changed %v; want %d", step.what, g.threads, changed, step.want)
		}
	}
}

func TestMoreThanAFewThreadsComeOnlyOnceThoseAreBusy(t *testing.T) {
	g := governor{most: 8, threads: 1}
	for _, step := range []struct {
		load          float64
		windows, want int
	}{{1, 1, few}, {2.5, spanWindows, few}, {3.9, 1, 8}, {7, 2*spanWindows - 1, 8}, {2.5, spanWindows, few}, {1, spanWindows, 1}} {
		for range step.windows {
			g.note(step.load)
		}
		if g.threads != step.want {
			t.Fatalf("%d threads after a load of %v; want %d", g.threads, step.load, step.want)
		}
	}
}

func TestOnlyOneLightlyLoadedThreadIsLookedAtSeldom(t *testing.T) {
	for _, c := range []struct {
		threads int
		load    float64
		seldom  bool
	}{{1, 0.1, true}, {1, 0.5, false}, {4, 0.1, false}} {
		g := governor{most: 4, threads: c.threads}
		if g.note(c.load); (g.nextWindow() > window) != c.seldom {
			t.Errorf("%d threads at a load of %v are next looked at after %v", c.threads, c.load, g.nextWindow())
		}
	}
}

func TestAThreadThatIsBehindGetsHelpBeforeItsWindowEnds(t *testing.T) {
	defer single.Store(single.Swap(true))
	looked := make(chan float64, 1)
	go func() { looked <- awaitLook(time.After(time.Minute)) }()
	for ; len(looked) == 0; runtime.Gosched() {
		Behind()
	}
	if g := (governor{most: 8, threads: 1}); !g.note(<-looked) || g.threads != few {
		t.Errorf("it has %d threads, want %d", g.threads, few)
	}
}
