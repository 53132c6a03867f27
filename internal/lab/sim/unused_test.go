package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Stories of rows from a file, on keys that the oracle knows nothing of.

func (w *world) askIfUnused(m *machine, key string) *gateway.Op {
	return w.do(m, key, gateway.Op{Kind: gateway.Get, Plain: true, ReadsThrough: true, Load: &wire.LoadOptions{Unused: true}})
}

func (w *world) offerRow(m *machine, key, row string) (taken bool, err error) {
	miss := w.askIfUnused(m, key)
	if miss.Err != nil || miss.Results[0].Ticket.Miss == nil {
		return false, miss.Err
	}
	return true, w.do(m, key, gateway.Op{Kind: gateway.Fill, Value: []byte(row), Token: miss.Token, Ticket: miss.Results[0].Ticket}).Err
}

func (w *world) expectOfRow(want string, m *machine, key string) {
	taken, err := w.offerRow(m, key, "480")
	if !map[string]bool{"taken": taken && err == nil, "skipped": !taken && err == nil, "refused": errors.Is(err, gateway.ErrForgotten)}[want] {
		w.failf("the row of %s is not %s by %v: %v, %v", key, want, m, taken, err)
	}
}

func (w *world) expectAllToShow(key, want string) {
	for _, m := range w.machines {
		if got := w.must(m, key, gateway.Op{Plain: true}).Results[0].Value; string(got) != want {
			w.failf("%v has %q for %s, not %q", m, got, key, want)
		}
	}
}

func TestAFilesRowIsSkippedIfItsKeyHasAnyHistory(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		w.must(near, "deleted", gateway.Op{Kind: gateway.Del, Plain: true})
		w.must(near, "expired", gateway.Op{Kind: gateway.Set, Plain: true, TTL: 100 * ms})
		w.must(near, "retimed", gateway.Op{Kind: gateway.Set, Plain: true})
		w.must(near, "retimed", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: ms})
		w.loadRow(near, "filled", "420")
		w.runFor(3 * second)
		for _, key := range []string{"deleted", "expired", "retimed", "filled"} {
			w.expectOfRow("skipped", near, key)
			w.expectOfRow("skipped", far, key)
		}
		w.expectOfRow("taken", far, "unused")
	})
}

// An expiry that finds no value changes nothing, as in Redis.
func TestAFilesRowIsTakenAfterAnExpiryOfItsAbsentKey(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		if w.must(m, "hold", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: ms}).Results[0].Found {
			w.failf("the expiry found a value")
		}
		w.expectOfRow("taken", m, "hold")
		w.runFor(second)
		w.expectAllToShow("hold", "480")
	})
}

func TestAFilesRowLosesToWritesFromBehindACut(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.Grace = second }, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		mend := w.isolateRegion(1)
		w.must(far, "deleted", gateway.Op{Kind: gateway.Del, Plain: true})
		w.must(far, "written", gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte("455")})
		w.runFor(5 * second)
		w.expectOfRow("taken", near, "deleted")
		w.expectOfRow("taken", near, "written")
		mend()
		w.runFor(2 * second)
		w.expectAllToShow("deleted", "")
		w.expectAllToShow("written", "455")
	})
}

func TestAFilesRowThroughARestartedNodeLosesToADeleteOverAMinuteBehind(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, slowHeartbeat, func(w *world) {
		near, far, mend := w.partClocks()
		stepClocks(slices.Concat(w.regions[:2]...), 90*second)
		if !w.runUntil(w.now+30*second, func() bool { return near.clock() > far.clock()+80*second }) {
			w.failf("cluster time did not leap again")
		}
		w.runFor(second)
		w.must(far, "changed", gateway.Op{Kind: gateway.Del, Plain: true})
		mend()
		w.runFor(5 * second)
		w.crashFor(near, 100*ms)
		w.runFor(3 * second)
		if taken, err := w.offerRow(near, "changed", "480"); taken || err != nil && !errors.Is(err, gateway.ErrForgotten) {
			w.failf("the row is taken: %v, with the error %v", taken, err)
		}
	})
}

func TestALateCopyOfAFilesRowUndoesNoExtension(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		fill := gateway.Op{Kind: gateway.Fill, Value: []byte("399"), TTL: second, Ticket: w.askIfUnused(near, "fare").Results[0].Ticket}
		mend := w.isolateRegion(1)
		w.must(near, "fare", fill)
		w.must(near, "fare", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		w.runFor(200 * ms)
		w.must(far, "fare", fill)
		mend()
		w.runFor(3 * second)
		w.expectAllToShow("fare", "399")
	})
}
