package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// slowLoad misses on the hold, and returns its fill.
func (w *world) slowLoad(m *machine, row string) (fill func()) {
	miss := w.must(m, "hold", gateway.Op{Kind: gateway.Get, ReadsThrough: true, Load: new(wire.LoadOptions)})
	return func() {
		w.must(m, "hold", gateway.Op{Kind: gateway.Fill, Value: []byte(row), Token: miss.Token, Ticket: miss.Results[0].Ticket})
	}
}

// watchHold reads the hold in every way that heeds a hint, until its marks have long settled.
func (w *world) watchHold(m *machine, after token.Token, value string, hint bool) {
	for i := range 300 {
		for _, load := range []*wire.LoadOptions{nil, {}} {
			got := w.must(m, "hold", gateway.Op{Kind: gateway.Get, ReadsThrough: true, Load: load, Token: after}).Results[0]
			if got.Found == hint || got.Found && string(got.Value) != value {
				w.failf("read-through %d gave %q", i, got.Value)
			}
		}
		got := w.must(m, "hold", gateway.Op{Kind: gateway.Get, ReadsThrough: true, Plain: true, Token: after}).Results[0]
		if string(got.Value) != value || got.Hint() != hint {
			w.failf("export %d gave %q, and hint is %v", i, got.Value, got.Hint())
		}
		w.runFor(10 * ms)
	}
}

// commitAndCutOff cuts an atomic write's entry server off as it acknowledges the write.
func (w *world) commitAndCutOff(entry *machine, write *gateway.Op) (mend func()) {
	write.Done = func(*gateway.Op) { mend = w.cutBetween([]*machine{entry}, w.machines) }
	if w.await(entry, write); write.Err != nil {
		w.failf("the atomic write gave %v", write.Err)
	}
	return mend
}

// markAndCutOff lets an entry server hear no answer to its marks, so that the write does not commit.
func (w *world) markAndCutOff(entry *machine, write *gateway.Op) (mend func()) {
	mend, write.Done = func() {}, func(*gateway.Op) {}
	for _, p := range pipesBetween(w.machines, []*machine{entry}) {
		undo, rest := p.cut(), mend
		mend = func() { undo(); rest() }
	}
	if entry.submit(write); !w.runUntil(w.now+second, w.anyOpenWrites) {
		w.failf("no key was marked")
	}
	return mend
}

func rebooking() *gateway.Op {
	return &gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: fareKey, Value: []byte("455")}, {Key: holdKey, Value: []byte("14C")}}}
}

func TestAnUnappliedValueStandsWhateverFillRacedIt(t *testing.T) {
	for name, races := range map[string]struct{ replaced, own bool }{
		"no fill":                     {},
		"a fill raced the last value": {replaced: true},
		"a fill races this one":       {own: true},
		"fills race both":             {replaced: true, own: true},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{5}, asItIs, func(w *world) {
				w.runFor(second)
				var m *machine // it holds no replica either, so replies cross the network
				entry := w.outsider()
				for _, other := range w.machines {
					if other != entry && !other.holds(0) {
						m = other
					}
				}
				early, late := w.slowLoad(m, "9F"), w.slowLoad(m, "10B")
				write := rebooking()
				write.Token = w.must(m, "hold", gateway.Op{Kind: gateway.Set, Value: []byte("12A")}).Token
				if w.runFor(50 * ms); races.replaced {
					early()
				}
				w.runFor(50 * ms)
				mend := w.commitAndCutOff(entry, write)
				if races.own {
					late()
					w.runFor(20 * ms)
				}
				w.watchHold(m, write.Token, "14C", false)
				mend()
			})
		})
	}
}

func TestAMarkThatNeverCommitsHidesNoFill(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		defer w.markAndCutOff(w.outsider(), rebooking())()
		w.watchHold(m, w.loadRow(m, "hold", "9F").Token, "9F", false)
	})
}

func TestAnUnappliedExtensionIsJudgedAsItsValueIs(t *testing.T) {
	for name, story := range map[string]struct {
		row, value  string
		races, hint bool
		ttl         stamp.Time
	}{
		"a hint that raced a fill":     {row: "9F", value: "12A", races: true, hint: true},
		"such a hint that ends":        {row: "9F", value: "12A", races: true, hint: true, ttl: 150 * ms},
		"that hint, with an empty row": {value: "12A", races: true, hint: true, ttl: 150 * ms},
		"a fill":                       {row: "9F", value: "9F"},
		"a set after a fill":           {row: "9F", value: "12A"},
		"such a set that ends":         {row: "9F", value: "12A", ttl: 150 * ms},
		"a set that raced a fill":      {row: "9F", value: "12A", races: true},
		"one that raced, and ends":     {row: "9F", value: "12A", races: true, ttl: 150 * ms},
		"the same, with an empty row":  {value: "12A", races: true, ttl: 150 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				w.runFor(second)
				m, entry := w.machines[0], w.outsider()
				fill := w.slowLoad(m, story.row)
				if !story.races {
					fill()
				}
				if w.runFor(50 * ms); story.value != story.row {
					set := gateway.Op{Kind: gateway.Set, Value: []byte(story.value), TTL: story.ttl}
					if story.hint {
						set.Revision = 2
					}
					w.must(m, "hold", set)
				}
				if w.runFor(20 * ms); story.races {
					fill()
				}
				w.runFor(20 * ms)
				extend := w.extension(entry, m.clock()+hour)
				mend := w.commitAndCutOff(entry, extend)
				w.watchHold(m, extend.Token, story.value, story.hint)
				mend()
			})
		})
	}
}
