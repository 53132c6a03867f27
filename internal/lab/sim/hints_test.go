package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// expectThrough makes both kinds of read-through. An empty value stands for a miss that asks for the primary.
func (w *world) expectThrough(m *machine, after token.Token, want string) {
	for _, load := range []*wire.LoadOptions{nil, {}} {
		read := w.must(m, "price", gateway.Op{Kind: gateway.Get, ReadsThrough: true, Load: load, Token: after})
		if got := read.Results[0].Value; string(got) != want {
			w.failf("a read-through gave %q, want %q", got, want)
		}
		if want == "" && load != nil && !read.NeedsPrimary() {
			w.failf("the miss allows a standby")
		}
	}
}

func TestARacingLoadReplacesAHintAndNoValue(t *testing.T) {
	cutFor := func(driftPPM stamp.Time) func(*world) (near, far *machine, mend func()) {
		return func(w *world) (near, far *machine, mend func()) {
			w.runFor(second)
			mend = w.isolateRegion(1)
			for _, m := range w.regions[0] {
				m.driftPPM = driftPPM
			}
			w.runFor(20 * second)
			return w.regions[0][0], w.regions[1][0], mend
		}
	}
	cuts := map[string]func(*world) (near, far *machine, mend func()){
		"in a long cut":   cutFor(0),
		"as clocks drift": cutFor(6000),
		"after a leap":    (*world).partClocks,
		"after a leap and a restart": func(w *world) (near, far *machine, mend func()) {
			near, far, mend = w.partClocks()
			w.crashFor(near, 100*ms)
			w.runFor(3 * second)
			return near, far, mend
		},
	}
	for name, story := range map[string]struct {
		write gateway.Op
		shown string
	}{
		"a set":           {gateway.Op{Kind: gateway.Set, Value: []byte("480")}, "480"},
		"an atomic write": {gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: []byte("price"), Value: []byte("480")}}}, "480"},
		"a hint":          {gateway.Op{Kind: gateway.Set, Value: []byte("480"), Revision: 2}, ""},
	} {
		for when, cut := range cuts {
			t.Run(name+" "+when, func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
					near, far, mend := cut(w)
					wrote := w.must(near, "price", story.write)
					w.runFor(20 * ms)
					loaded := w.loadRow(far, "price", "399")
					mend()
					w.runFor(8 * second)
					w.expectThrough(near, wrote.Token, story.shown)
					w.expectThrough(far, loaded.Token, story.shown)
					if story.shown == "" {
						again := w.loadRow(far, "price", "399")
						w.runFor(second)
						w.expectThrough(near, again.Token, "399")
					}
				})
			})
		}
	}
}

func TestASessionThatFellBackStillReadsAValue(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(second)
		set := w.must(m, "price", gateway.Op{Kind: gateway.Set, Value: []byte("399")})
		marked, err := token.Parse([]byte(set.Token.String() + "." + token.BypassOf([]byte("price"))))
		if err != nil {
			w.failf("%v", err)
		}
		w.expectThrough(m, marked, "399")
	})
}

func TestAMarkThatNeverCommitsChangesNoValueOrHint(t *testing.T) {
	for name, set := range map[string]gateway.Op{
		"a value": {Kind: gateway.Set, Value: []byte("12A")},
		"a hint":  {Kind: gateway.Set, Value: []byte("12A"), Revision: 2},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				w.runFor(second)
				m := w.machines[0]
				wrote := w.must(m, "hold", set)
				defer w.markAndCutOff(w.outsider(), rebooking())()
				w.watchHold(m, wrote.Token, "12A", set.Revision != 0)
			})
		})
	}
}
