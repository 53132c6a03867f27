package sim

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var watchSeeds = flag.Uint64("watch-seeds", 200, "how many schedules with watchers to run; half as many more have scopes, and decisions")

func TestWatchersInSchedules(t *testing.T) {
	counts := map[string]int64{}
	for i, opts := range []Options{{Watches: true}, {Watches: true, Scopes: true}, {Watches: true, Decisions: true}} {
		for result := range Many(1, *watchSeeds/uint64(1+3*min(i, 1)), runtime.GOMAXPROCS(0), opts) {
			if result.Err != nil {
				t.Fatalf("seed %d: %v\nreplay: %s", result.Seed, result.Err, result.Replay())
			}
			for what, n := range result.Counts {
				counts[what] += n
			}
		}
	}
	for _, what := range []string{
		"events: set", "events: del", "events: expired", "watches resumed", "watches reset",
		"watches refused: out of scope", "watchers' copies checked", "watchers judged", "snapshots of copies checked",
		"messages heard", "reads after messages checked", "subscriptions ended", "invalidations", "ends of keys announced", "copies judged beside eviction",
	} {
		if counts[what] == 0 {
			t.Errorf("no schedule had %q", what)
		}
	}
}

// watchFrom returns a watcher of every key that has begun at m, and keeps to its region.
func (w *world) watchFrom(m *machine, topics ...wire.Topic) *keyWatcher {
	wa := w.addWatcher(m, topics)
	wa.stays = true
	if wa.ask(); !w.runUntil(w.now+second, func() bool { return wa.cursor != "" }) {
		w.failf("%v has not begun", wa)
	}
	return wa
}

// watchBothWays watches every key by its name, and by a prefix.
func (w *world) watchBothWays(m *machine) []*keyWatcher {
	var named []wire.Topic
	for _, k := range w.keys {
		named = append(named, wire.Topic{Name: string(k.name)})
	}
	return []*keyWatcher{w.watchFrom(m, named...), w.watchFrom(m, wire.Topic{Name: "k", Prefix: true})}
}

func (w *world) expectNoReset() {
	if w.runFor(second); w.result.Counts["watches reset"] > 0 {
		w.failf("a watch was reset")
	}
}

func TestWatchersHearOfWhatACopyBrings(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.LogBytes = 1 }, func(w *world) {
		w.watchBothWays(w.regions[1][0])
		copies := func() uint64 { return w.regions[1][0].node.Status().Counters.Copies }
		before, mend := copies(), w.cutBetween(w.regions[0], w.regions[1])
		w.runFor(2 * second)
		w.set(w.regions[0][0], 1, newSession())
		w.load(w.regions[0][0], 100, 20*ms)
		w.runFor(3 * second)
		mend()
		w.runFor(2 * second)
		if copies() == before {
			w.failf("nothing was copied")
		}
		w.expectNoReset()
	})
}

func TestWatchersThatMoveAsAValueIsSweptHearOfIt(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		const ttl = 4 * second
		deadline := w.now + ttl
		w.ask(w.issue(gateway.Op{Kind: gateway.Set, TTL: ttl}, 1, w.machines[0], newSession(), nil))
		w.runFor(second) // so that only the sweep knows of it
		for i := range stamp.Time(20) {
			w.after(deadline+i*10*ms-w.now, w.watchFrom(w.machines[0], wire.Topic{Name: "k", Prefix: true}).move)
		}
		w.runFor(deadline - w.now)
		w.expectNoReset()
	})
}

func TestWatchersOutliveEachNodeThatFeedsThem(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		watchers, spare := w.watchBothWays(w.machines[3]), w.machines[3]
		for i, m := range w.machines[:3] {
			if i%2 == 0 {
				w.pauseFor(m, second)
			} else {
				w.crashFor(m, second)
			}
			w.runFor(10 * ms)
			w.set(spare, 1+i, newSession())
			w.runFor(800 * ms)
			for _, wa := range watchers {
				if wa.copies[1+i].event == nil && wa.at != m {
					w.failf("%v has not heard of k%d while %v is out", wa, 1+i, m)
				}
			}
			w.runFor(2 * second)
			w.awaitReady()
		}
		w.expectNoReset()
	})
}

// The node's stream outlasts its replica, and must not pass for one that has heard everything.
func TestWatchersMissNothingOfAReplicaThatLeavesAndReturns(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		held := w.groups(0)[0][0].Holder
		m, name := w.machine(held.Node), wire.Topic{Name: string(w.keys[1].name)}
		wa := w.watchFrom(m, name)
		w.runFor(second)
		wa.leave()
		for i, to := range []*machine{w.machines[3], m} {
			claim := topology.Claim{Node: to.id, Grant: held.Grant + 1 + uint16(i)}
			w.edit(0, func(region *topology.Region) { region.Groups[0][0].Next = claim })
			if w.runFor(2 * second); i == 0 {
				w.set(w.machines[3], 1, newSession())
				w.runFor(second)
			}
		}
		w.awaitReady()
		wa.ask()
	})
}

// The watcher's replica stores a write late, and cannot show it before a slow sync. Its read goes to a peer that rightly lacks it.
func TestWatchersHearOfAWriteThatWasStoredLate(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.syncTime = 90 * ms }, func(w *world) {
		writer, m := w.machines[0], w.machines[1]
		wa := w.watchFrom(m, wire.Topic{Name: string(w.keys[1].name)})
		for lag := 10 * ms; lag < 60*ms; lag += 7 * ms {
			mend := w.cutBetween(w.machines[:1], w.machines[2:])
			writer.pipes[m.index].lag += lag
			write := w.issue(gateway.Op{Kind: gateway.Set}, 1, writer, newSession(), nil)
			w.send(write, 0)
			w.runFor(300 * ms)
			writer.pipes[m.index].lag -= lag
			mend()
			w.runFor(2 * second)
			if read := wa.copies[1].read; read == nil || read.got[0] != write.write.number || wa.copies[1].event.Kind != wire.ChangeSet {
				w.failf("%v has missed w%d", wa, write.write.number)
			}
		}
	})
}

// A region of 24 nodes and 32 shards, in which every node has a watch.
func TestWatchersOfAPrefixCostTheirNodeLittle(t *testing.T) {
	direct(t, Chaos, []int{24}, func(p *plan) { p.shards = 32 }, func(w *world) {
		for _, m := range w.machines {
			w.watchFrom(m, wire.Topic{Name: "k", Prefix: true})
		}
		w.runFor(second)
		frames, changes := map[*machine]int{}, 0
		w.tap = func(p *pipe, batch []byte) {
			var r wire.Reader
			for len(batch) > 0 {
				_, m, rest, err := r.Next(batch)
				if fed, ok := m.(*wire.Fed); ok {
					frames[p.to]++
					changes += len(fed.Changes)
				}
				if batch = rest; err != nil {
					w.failf("%v", err)
				}
			}
		}
		for range 50 {
			w.watchFrom(w.machines[0], wire.Topic{Name: "k", Prefix: true})
		}
		clear(frames)
		w.set(w.machines[0], 1, newSession())
		w.runFor(second)
		w.tap = nil
		const beats = 22
		for _, m := range w.machines {
			if most := beats * map[bool]int{false: 1, true: w.shards}[m.holds(31)]; frames[m] > most {
				w.failf("%v got %d frames in a second", m, frames[m])
			}
		}
		if changes == 0 || changes > len(w.machines) {
			w.failf("one change crossed %d times", changes)
		}
	})
}

// An atomic write's entry server dies at about the time of its marks, which then spoil a fill of another region.
func TestWatchersHearOfAFillThatAMarkSpoils(t *testing.T) {
	for after := stamp.Time(100); after < 1000; after += 400 {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			direct(t, Chaos, []int{4, 3}, func(p *plan) { p.shards = 2 }, func(w *world) {
				entry, m := w.regions[0][3], w.regions[1][0]
				id := stamp.Version{Time: entry.clock() - 100*ms, Rand: 1} // only a write below its miss is a fill's rival
				del := w.ask(w.issue(gateway.Op{Kind: gateway.Del}, 0, m, newSession(), nil))
				w.runFor(second)
				mend := w.cutBetween(w.regions[0], w.regions[1])
				w.missAndFill(m, del)
				w.runFor(second)
				wa := w.watchFrom(m, wire.Topic{Name: string(w.keys[0].name)})
				w.send(w.issueAtomic(gateway.Op{Kind: gateway.Atomic, ID: id}, []int{0, 1}, entry, newSession()), 0)
				w.runFor(after)
				w.crashFor(entry, second)
				mend()
				w.runFor(3 * second)
				if kept, now := wa.copies[0].read, w.get(m, 0, newSession()); kept.got[0] != now.got[0] {
					w.failf("%v has w%v, but %v got w%v", wa, kept.got, now, now.got)
				}
			})
		})
	}
}

func TestWatchersAreResetIfEveryLogHasGoneMeanwhile(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		group, spare := w.machines[:3], w.machines[3:]
		w.watchBothWays(spare[0]) // a hub that starts may fetch the prefix's changes in time
		mend := w.cutBetween(group, spare)
		w.set(group[0], 1, newSession())
		w.runFor(200 * ms)
		for _, m := range group {
			w.crashFor(m, ms)
			w.runFor(10 * ms)
			w.runUntil(w.now+second, m.ready)
			w.runFor(100 * ms)
		}
		mend()
		if w.runFor(second); w.result.Counts["watches reset"] == 0 {
			w.failf("no watch was reset")
		}
	})
}
