package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func (w *world) readExactly(m *machine, key string, view token.Token) *gateway.Op {
	return w.do(m, key, gateway.Op{Kind: gateway.Get, Plain: true, Token: view, Exact: &view.Cut})
}

func TestAFreezeKeepsItsViewAtEveryReplicaUntilItLapses(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		set := func(m *machine, key, value string) {
			w.must(m, key, gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte(value)})
		}
		expect := func(view token.Token, want string) {
			for _, m := range w.regions[0] {
				if read := w.readExactly(m, "fare", view); read.Err != nil || string(read.Results[0].Value) != want {
					w.failf("%v reads %+v, %v; want %s", m, read.Results, read.Err, want)
				}
			}
		}
		set(far, "fare", "399")
		start := w.must(near, "", gateway.Op{Kind: gateway.Sync, Marks: token.Marks{token.Everywhere}}).Token
		first := w.must(near, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		set(far, "fare", "455")
		set(near, "tax", "30")
		w.runFor(3 * second)
		expect(first, "399")
		if err := w.scanFor(near, "tax", gateway.Op{Token: first, Exact: &first.Cut}); !errors.Is(err, errNotListed) {
			w.failf("a listing for a later key ends with %v", err)
		}

		// The second freeze outlasts the first, and keeps nothing of its view.
		later := w.must(near, "", gateway.Op{Kind: gateway.Freeze, Token: first}).Token
		w.must(near, "fare", gateway.Op{Kind: gateway.Del, Plain: true})
		w.runFor(3 * second)
		expect(later, "455")
		if err := w.scanFor(near, "fare", gateway.Op{Token: later, Exact: &later.Cut}); err != nil {
			w.failf("a listing for a key that was deleted later ends with %v", err)
		}
		read, scan := w.readExactly(near, "fare", first).Err, w.scanFor(near, "fare", gateway.Op{Token: first, Exact: &first.Cut})
		if !errors.Is(read, gateway.ErrThawed) || !errors.Is(scan, gateway.ErrThawed) {
			w.failf("after the first freeze, a read ends with %v and a listing with %v", read, scan)
		}
	})
}

func TestAFrozenViewOutlastsItsValuesDeadlines(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		start := w.must(m, "login", gateway.Op{Kind: gateway.Set, Value: []byte("ada"), TTL: 3 * second}).Token
		w.runFor(2500 * ms) // only a settled value is freed
		view := w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		w.must(m, "login", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		w.runFor(4 * second)
		for _, m := range w.machines {
			if read := w.readExactly(m, "login", view); read.Err != nil || !read.Results[0].Found {
				w.failf("%v lacks the value: %v", m, read.Err)
			}
		}
	})
}

// Each lookup of the key walks through all of them.
func TestAFreezeGivesWayToManyChangesOfOneTTL(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		start := w.must(m, "login", gateway.Op{Kind: gateway.Set, Value: []byte("ada")}).Token
		for i := range 2600 {
			if i%100 == 0 {
				w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start})
			}
			w.must(m, "login", gateway.Op{Kind: gateway.Expire, Plain: true, TTL: hour})
		}
		if unsettled := m.node.Status().Replicas[0].Unsettled; unsettled > 2200 {
			w.failf("%d changes are unsettled", unsettled)
		}
	})
}

// One shard of sixteen takes about four times its even share, from both regions.
func TestAFreezeLendsABusyShardTheRoomOfTheOthers(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.shards, p.tuning.SpillBytes = 16, 1<<20 }, func(w *world) {
		m := w.regions[0][0]
		start := w.must(m, "board", gateway.Op{Kind: gateway.Set, Value: []byte("399")}).Token
		view := w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		rewrite := func(times int) {
			for i := range times {
				w.must(w.regions[i%2][0], "board", gateway.Op{Kind: gateway.Set, Value: []byte(testutil.Noise(fmt.Sprint(i), 32<<10))})
			}
			w.runFor(200 * ms)
		}
		rewrite(8)
		if read := w.readExactly(m, "board", view); read.Err != nil || string(read.Results[0].Value) != "399" {
			w.failf("the view is lost: %v", read.Err)
		}
		rewrite(32)
		if err := w.readExactly(m, "board", view).Err; !errors.Is(err, gateway.ErrThawed) {
			w.failf("beyond the node's budget, a read ends with %v", err)
		}
	})
}

func TestAFullNodeKeepsAFreezeUntilAValueExpires(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		start := w.must(m, "login", gateway.Op{Kind: gateway.Set, Value: []byte("ada"), TTL: 4 * second}).Token
		expires := w.now + 4*second
		w.runFor(500 * ms)
		for _, m := range w.machines {
			m.arenas[0].Charge(memoryLimit)
			defer m.arenas[0].Charge(-memoryLimit)
		}
		w.runFor(500 * ms)
		view := w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		w.runFor(500 * ms)
		if err := w.readExactly(m, "login", view).Err; err != nil || w.now > expires || !m.node.Status().Full {
			w.failf("%v before the deadline, a read ends with %v", expires-w.now, err)
		}
		w.runFor(expires + 500*ms - w.now)
		if err := w.readExactly(m, "login", view).Err; !errors.Is(err, gateway.ErrThawed) {
			w.failf("after the deadline, a read ends with %v", err)
		}
	})
}

// This is expected to fail, for a known issue; see journal/bugs/rows/an-export-is-one-snapshot.md.
func TestAFreezeOutlastsMoreWritesThanItsBudget(t *testing.T) {
	expectFailure(t, "an export beside heavy writes", "no longer has", Chaos, []int{3}, func(p *plan) { p.tuning.SpillBytes = 64 << 10 }, func(w *world) {
		m := w.machines[0]
		start := w.must(m, "fare", gateway.Op{Kind: gateway.Set, Value: []byte("399")}).Token
		view := w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		for range 1000 {
			w.must(m, "fare", gateway.Op{Kind: gateway.Set, Plain: true, Value: []byte("455")})
		}
		w.runFor(200 * ms)
		if err := w.readExactly(m, "fare", view).Err; err != nil {
			w.failf("%v", err)
		}
	})
}
