package sim

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// present returns cluster time, once the node has looked at its clocks.
func (m *machine) present() stamp.Time {
	m.enter()
	defer m.leave()
	return m.clock()
}

// earlyAndLate plays a story 1 s after a start, when the clocks are still in doubt, and 4 s after.
// If it needs a write to be dated by its arrival, the first is expected to fail, for a refusal.
func earlyAndLate(t *testing.T, nodes []int, needsDating bool, script func(w *world, warmUp stamp.Time)) {
	t.Parallel()
	t.Run("early", func(t *testing.T) {
		early := func(w *world) { script(w, second) }
		if needsDating {
			expectFailure(t, "a stall just after a start", "the write gave TRYAGAIN a key was written", Chaos, nodes, asItIs, early)
		} else {
			direct(t, Chaos, nodes, asItIs, early)
		}
	})
	t.Run("late", func(t *testing.T) { direct(t, Chaos, nodes, asItIs, func(w *world) { script(w, 4*second) }) })
}

func TestAWriteThatWaitedInAShortStallUndoesNoLaterOne(t *testing.T) {
	set := gateway.Op{Kind: gateway.Set, Plain: true}
	for name, c := range map[string]struct {
		op gateway.Op
		// The other node writes 455 so long into the stall, and 456 so long after it.
		arrives, other, again stamp.Time
		// A set gets err only if its session has read since the stall.
		err  error
		want string
	}{
		"abandoned":                {op: set, other: 20 * ms, err: gateway.ErrTryAgain, want: "455"},
		"a delete":                 {op: gateway.Op{Kind: gateway.Del, Plain: true}, other: 20 * ms, err: gateway.ErrTryAgain, want: "455"},
		"an expiry":                {op: gateway.Op{Kind: gateway.Expire, Plain: true, Deadline: 1}, other: 20 * ms, err: gateway.ErrTryAgain, want: "455"},
		"with no round":            {op: gateway.Op{Kind: gateway.Set, Place: gateway.Place{SideBySide: true}}, other: 20 * ms, err: gateway.ErrTryAgain, want: "455"},
		"sent after":               {op: set, arrives: 45 * ms, other: 5 * ms, want: "399"},
		"of a key in use":          {op: set, other: 20 * ms, again: 15 * ms, want: "456"},
		"of a key in less use":     {op: set, other: 20 * ms, again: 130 * ms, want: "456"},
		"a delete of a key in use": {op: gateway.Op{Kind: gateway.Del, Plain: true}, other: 20 * ms, again: 30 * ms, want: "456"},
		"with a short life":        {op: gateway.Op{Kind: gateway.Set, Plain: true, TTL: 20 * ms}, arrives: 10 * ms},
	} {
		for session, hasRead := range map[string]bool{"": false, ", behind a read": true} {
			t.Run(name+session, func(t *testing.T) {
				var want error
				if hasRead || c.op.Kind != gateway.Set {
					want = c.err
				}
				earlyAndLate(t, []int{3}, want == nil && c.err != nil, func(w *world, warmUp stamp.Time) {
					stalled, other, op := w.machines[0], w.machines[1], c.op
					write := func(value string) {
						other.submit(&gateway.Op{Kind: gateway.Set, Plain: true, Keys: [][]byte{[]byte("fare")}, Value: []byte(value), Done: func(*gateway.Op) {}})
					}
					w.runFor(warmUp)
					stalled.pause()
					op.Value, op.ArrivedBy = []byte("399"), stalled.mono()+c.arrives
					w.after(c.other, func() { write("455") })
					w.runFor(60 * ms)
					stalled.resume()
					if hasRead {
						op.Token.Now, op.BehindRead = stalled.present(), true
					}
					if c.again != 0 {
						w.after(c.again, func() { write("456") })
					}
					done := w.do(stalled, "fare", op)
					w.runFor(c.again + 100*ms)
					if got := w.do(other, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value; string(got) != c.want {
						w.failf("the fare is %q, not %q", got, c.want)
					}
					if !errors.Is(done.Err, want) {
						w.failf("the write gave %v, not %v", done.Err, want)
					} else if done.Err == nil && op.Kind == gateway.Del && !done.Results[0].Found {
						w.failf("the delete did not count its key")
					}
				})
			})
		}
	}
}

func TestAStallRefusesNoWriteForAnEarlierOneWhoseIDLed(t *testing.T) {
	for name, op := range map[string]gateway.Op{
		"a set":     {Kind: gateway.Set, Plain: true, Value: []byte("399")},
		"a delete":  {Kind: gateway.Del, Plain: true},
		"an expiry": {Kind: gateway.Expire, Plain: true, Deadline: 1},
	} {
		for when, ago := range map[string]stamp.Time{"just before": 0, "settled": 200 * ms} {
			t.Run(name+", "+when, func(t *testing.T) {
				earlyAndLate(t, []int{3}, false, func(w *world, warmUp stamp.Time) {
					stalled, other, op := w.machines[0], w.machines[1], op
					w.runFor(warmUp)
					now, _ := other.node.Now()
					if err := w.do(other, "fare", gateway.Op{Kind: gateway.Set, Value: []byte("455"), ID: stamp.Version{Time: now + ago + 40*ms, Rand: 1}}).Err; err != nil {
						w.failf("the first write gave %v", err)
					}
					w.runFor(ago)
					stalled.pause()
					op.ArrivedBy = stalled.mono()
					w.runFor(60 * ms)
					stalled.resume()
					if err := w.do(stalled, "fare", op).Err; err != nil {
						w.failf("the second write gave %v", err)
					}
					w.runFor(100 * ms)
					if got := w.do(other, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value; string(got) != string(op.Value) {
						w.failf("the fare is %q, not %q", got, op.Value)
					}
				})
			})
		}
	}
}

func TestAPatientClientsWriteOutlastsAShortStall(t *testing.T) {
	earlyAndLate(t, []int{3}, true, func(w *world, warmUp stamp.Time) {
		stalled, set := w.machines[0], gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte("399")}
		w.runFor(warmUp)
		stalled.pause()
		set.ArrivedBy = stalled.mono()
		w.after(20*ms, func() {
			w.machines[1].submit(&gateway.Op{Kind: gateway.Set, Keys: [][]byte{[]byte("fare")}, Value: []byte("455"), Done: func(*gateway.Op) {}})
		})
		w.runFor(60 * ms)
		stalled.resume()
		if err := w.do(stalled, "fare", set).Err; err != nil {
			w.failf("the write gave %v", err)
		}
	})
}

func TestAWriteThatWaitedInAShortStallUndoesNoLaterChangeOfTTL(t *testing.T) {
	for name, op := range map[string]gateway.Op{
		"an expiry": {Kind: gateway.Expire, Plain: true, TTL: 50 * ms},
		"a set":     {Kind: gateway.Set, Plain: true, TTL: 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			earlyAndLate(t, []int{3}, false, func(w *world, warmUp stamp.Time) {
				stalled, other, op := w.machines[0], w.machines[1], op
				w.do(other, "fare", gateway.Op{Kind: gateway.Set, Value: []byte("455"), TTL: 60 * second})
				w.runFor(warmUp)
				stalled.pause()
				op.ArrivedBy = stalled.mono()
				w.after(20*ms, func() {
					other.submit(&gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{[]byte("fare")}, Done: func(*gateway.Op) {}})
				})
				w.runFor(60 * ms)
				stalled.resume()
				err := w.do(stalled, "fare", op).Err
				w.runFor(100 * ms)
				if !w.do(other, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Found {
					w.failf("the fare is gone, and the late write gave %v", err)
				}
			})
		})
	}
}

func TestOnlyAWriteThatIsShownEndsAYield(t *testing.T) {
	for name, kind := range map[string]gateway.Kind{"a set": gateway.Set, "a delete": gateway.Del} {
		t.Run(name, func(t *testing.T) {
			earlyAndLate(t, []int{3, 3}, false, func(w *world, warmUp stamp.Time) {
				stalled, other, far := w.machines[0], w.machines[1], w.machines[3]
				write := func(m *machine, op gateway.Op) {
					op.Plain, op.Keys, op.Done = true, [][]byte{[]byte("fare")}, func(*gateway.Op) {}
					m.submit(&op)
				}
				w.runFor(warmUp)
				stalled.pause()
				late := gateway.Op{Kind: kind, Value: []byte("399"), Place: gateway.Place{ArrivedBy: stalled.mono()}}
				w.after(20*ms, func() { write(other, gateway.Op{Kind: gateway.Set, Value: []byte("455")}) })
				w.runFor(60 * ms)
				stalled.resume()
				late.Token.Now = stalled.present() // or it would need no yield
				write(stalled, late)
				w.after(20*ms, func() { write(far, gateway.Op{Kind: gateway.Set, Value: []byte("456")}) })
				for range 200 {
					if got := string(w.do(other, "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value); got != "455" && got != "456" {
						w.failf("the fare is %q", got)
					}
					w.runFor(ms)
				}
			})
		})
	}
}
