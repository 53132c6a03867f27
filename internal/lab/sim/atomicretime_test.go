package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

var fareKey, holdKey = []byte("fare"), []byte("hold")

// extension reads the hold, and returns the write that sets the fare and gives the hold a deadline.
func (w *world) extension(m *machine, deadline stamp.Time) *gateway.Op {
	read := w.await(m, &gateway.Op{Kind: gateway.Get, Plain: true, Outlines: true, Keys: [][]byte{holdKey}})
	if read.Err != nil || !read.Results[0].Found {
		w.failf("the hold was not found: %v", read.Err)
	}
	change, _ := read.Results[0].Retimed(holdKey, 0, deadline)
	return &gateway.Op{Kind: gateway.Atomic, Token: read.Token, Changes: []gateway.Change{{Key: fareKey, Value: []byte("455")}, change}}
}

func (w *world) anyOpenWrites() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		commits, marked := m.node.OpenWrites()
		return commits+marked > 0
	})
}

// The entry server is cut off as it acknowledges the write, or before its record can leave.
// The hold's first TTL then runs out.
func TestAnAtomicWriteThatChangesATTL(t *testing.T) {
	write := func(kind gateway.Kind, value string) func(*world, *machine) {
		return func(w *world, m *machine) {
			w.await(m, &gateway.Op{Kind: kind, Plain: true, Keys: [][]byte{holdKey}, Value: []byte(value)})
		}
	}
	for name, story := range map[string]struct {
		filled, fails bool
		meanwhile     func(*world, *machine)
		hold          string
	}{
		"of a written value":       {hold: "12A"},
		"of a filled value":        {filled: true, hold: "12A"},
		"that is never committed":  {fails: true, hold: "12A"},
		"after a delete it missed": {meanwhile: write(gateway.Del, "")},
		"after a set it missed":    {meanwhile: write(gateway.Set, "14C"), hold: "14C"},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
				w.runFor(second)
				m, far := w.machine(w.groups(0)[0][0].Holder.Node), w.machines[len(w.machines)-1]
				entry, first := w.outsider(), &gateway.Op{Kind: gateway.Set, Keys: [][]byte{holdKey}, Value: []byte("12A"), TTL: 300 * ms}
				if story.filled {
					miss := w.await(m, &gateway.Op{Kind: gateway.Get, Keys: first.Keys, Load: new(wire.LoadOptions)})
					first.Kind, first.Token, first.Ticket = gateway.Fill, miss.Token, miss.Results[0].Ticket
				}
				if story.fails {
					first.TTL = 0
				}
				w.await(m, first)
				deadline := w.now + w.offset + 100*second
				extend, mend := w.extension(entry, deadline), func() {}
				if story.meanwhile != nil {
					story.meanwhile(w, m)
				}
				extend.Done = func(*gateway.Op) { mend = w.cutBetween([]*machine{entry}, w.machines) }
				if story.fails {
					extend.Done = nil
					w.cutPipes(second, pipesBetween(w.machines, []*machine{entry})...)
				}
				w.await(entry, extend)
				expect := func(at *machine, when string) {
					read := w.await(at, &gateway.Op{Kind: gateway.Get, Plain: true, Keys: [][]byte{fareKey, holdKey}})
					fare, hold := read.Results[0], read.Results[1]
					if extended := !story.fails && story.meanwhile == nil; read.Err != nil || fare.Found == story.fails ||
						string(hold.Value) != story.hold || (hold.Expires == deadline) != extended {
						w.failf("%s, %v has the fare %q and the hold %q until %d: %v", when, at, fare.Value, hold.Value, hold.Expires, read.Err)
					}
				}
				expect(m, "at once")
				for range 30 {
					w.runFor(100 * ms)
					expect(m, "later")
					expect(far, "later")
				}
				if !story.fails && w.anyOpenWrites() {
					w.failf("marks or the record are left")
				}
				mend()
			})
		})
	}
}

func TestAKeyTakesAnyNumberOfAtomicChangesOfItsTTL(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.await(m, &gateway.Op{Kind: gateway.Set, Keys: [][]byte{holdKey}, Value: []byte("12A")})
		for i := range mvcc.MaxMarks {
			if err := w.await(m, w.extension(m, w.now+w.offset+100*second)).Err; err != nil {
				w.failf("change %d: %v", i, err)
			}
		}
	})
}
