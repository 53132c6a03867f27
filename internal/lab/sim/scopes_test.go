package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestSchedulesWithScopes(t *testing.T) {
	const seeds = 200
	counts := map[string]int64{}
	for result := range Many(1, seeds, runtime.GOMAXPROCS(0), Options{Scopes: true}) {
		if result.Err != nil {
			t.Errorf("%v\nreplay: %s", result.Err, result.Replay())
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"far reads checked", "far writes acknowledged", "scopes changed under load", "changes of scope refused",
		"refused: across scopes", "moves completed", "fault: region added", "fault: region retired", "fault: regions cut",
	} {
		if counts[what] == 0 {
			t.Errorf("%d schedules had no %q", seeds, what)
		}
	}
}

// Key 0 is kept 70 ms away. Key 1 is here, and its writer's clock is fast, so every fresh
// view of it shows a version that is ahead of the snapshot's time.
func TestAFarSnapshotOfABusyKeyEnds(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		const lead, trip = 50 * ms, 140 * ms
		here := w.regions[0]
		w.runFor(second)
		w.propose(0, 1<<2)
		w.awaitScopes()
		w.set(here[0], 0, newSession())
		for i := range stamp.Time(150) {
			w.after(i*10*ms, func() {
				id := stamp.Version{Time: here[0].clock() + lead, Rand: w.Uint64()}
				w.send(w.issue(gateway.Op{Kind: gateway.Set, ID: id}, 1, here[0], newSession(), nil), 0)
			})
		}
		w.runFor(100 * ms)
		asked := w.now
		read := w.ask(&call{m: here[0], keys: []int{0, 1}, session: newSession()})
		w.expect(nil, read)
		if took := w.now - asked; took > 4*trip {
			w.failf("%v took %v", read, took.Duration())
		}
		w.runFor(2 * second)
	})
}

// The last node of the first region has no replicas, so the change goes on without it.
func TestANodeThatMissedAChangeOfScopeRefusesNoAtomicWriteForGood(t *testing.T) {
	for name, away := range map[string]func(*world, *machine){
		"paused": func(w *world, m *machine) { w.pauseFor(m, 2*second) },
		"cut off": func(w *world, m *machine) {
			m.mapsFrom = w.now + 3*second
			for _, p := range append(pipesBetween([]*machine{m}, w.machines), pipesBetween(w.machines, []*machine{m})...) {
				w.after(3*second, p.cut())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4, 3}, asItIs, func(w *world) {
				entry := w.regions[0][3]
				write := func(keys ...int) *call {
					return w.ask(w.issueAtomic(gateway.Op{Kind: gateway.Atomic}, keys, entry, newSession()))
				}
				w.propose(0, 3)
				w.awaitScopes()
				w.runFor(second)
				away(w, entry)
				back := w.now + 2*second
				w.propose(1, 3)
				w.runFor(back - 10*ms - w.now)
				if early := write(0, 1); early.op.Err != nil { // it may have read the new table first
					w.expect(gateway.ErrTryAgain, early)
				}
				w.runFor(4 * second)
				w.expect(nil, write(0, 1))
				w.expect(gateway.ErrAcrossScopes, write(0, 2))
			})
		})
	}
}

// Key 0 is kept 70 ms away. A key that is here always has a mark, and the commit records are
// spread over the shards. So every fresh view needs a shard that the last did not.
func TestAFarSnapshotOfAMarkedKeyEnds(t *testing.T) {
	direct(t, Chaos, []int{6, 3, 3}, func(p *plan) { p.shards = 16 }, func(w *world) {
		const trip = 140 * ms
		m, hot := w.regions[0][0], []byte("load:z")
		submit := func(op *gateway.Op) { // of keys that the oracle knows nothing of
			m.whenRunning(func() {
				m.enter()
				m.node.Submit(op)
				m.leave()
			})
		}
		w.runFor(second)
		w.propose(0, 1<<2)
		w.awaitScopes()
		w.set(m, 0, newSession())
		for i := range 6 * trip / (2 * ms) {
			w.after(i*2*ms, func() {
				changes := []gateway.Change{{Key: fmt.Appendf(nil, "load:%d", i), Value: hot}, {Key: hot, Value: hot}}
				submit(&gateway.Op{Kind: gateway.Atomic, Changes: changes, Done: func(*gateway.Op) {}})
			})
		}
		w.runFor(100 * ms)
		done := false
		read := &gateway.Op{Kind: gateway.Get, Keys: [][]byte{slices.Clone(w.keys[0].name), hot}, Done: func(*gateway.Op) { done = true }}
		submit(read)
		w.runFor(5 * trip)
		if !done || read.Err != nil || !read.Results[0].Found || !read.Results[1].Found {
			w.failf("done is %v, with %v and %+v", done, read.Err, read.Results)
		}
		w.runFor(trip)
	})
}
