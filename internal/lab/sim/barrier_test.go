package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// synced returns a new session that has resolved a stream's mark at m.
func (w *world) synced(m *machine, s *stream) session {
	return w.made(w.sync(m, newSession(), s)).session
}

func TestASyncFindsAWriteThatItsOwnReplicaLacks(t *testing.T) {
	direct(t, Chaos, []int{3}, twoShards, func(w *world) {
		w.runFor(second)
		sender, receiver := w.machines[0], w.machines[2]
		out := w.openStream(sender)
		for key := range w.keys {
			sender.pipes[receiver.index].lag = 200 * ms
			w.set(sender, key, newSession())
			w.shows(w.get(receiver, key, w.synced(receiver, out)), len(w.writes)-1)
		}
		sender.pipes[receiver.index].lag = 0
	})
}

func TestASyncGivesNoWriteThatTwoMachinesCanLose(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		defer w.cutBetween(w.machines[2:], w.machines)()
		write := w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(200 * ms)}, 0, m, newSession(), nil)
		w.send(write, 0)
		w.runFor(ms)
		sync := w.sync(m, newSession(), w.openStream(m))
		sync.succeeded = func() { w.requireSecure(sync, write.write) }
		if w.made(sync).op.Token.Now < write.op.ID.Time {
			w.failf("the sync did not meet the write")
		}
	})
}

func TestAFarSyncNeedsNoThirdRegionAndNoThirdReplica(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, twoShards, func(w *world) {
		w.runFor(second)
		sender, receiver := w.regions[1][0], w.regions[0][0]
		out := w.openStream(sender)
		defer w.isolateRegion(2)()
		w.regions[1][2].pause()
		w.runFor(2 * second)
		for key := range w.keys {
			w.set(sender, key, newSession())
			w.shows(w.get(receiver, key, w.synced(receiver, out)), len(w.writes)-1)
		}
		w.expect(gateway.ErrTryAgain, w.ask(w.syncAll(receiver, newSession())))
		w.regions[1][2].resume()
	})
}

func TestAReceiverWritesAboveAllThatWasPinned(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, twoShards, func(w *world) {
		w.runFor(second)
		home, abroad := w.regions[0][0], w.regions[1][0]
		out := w.openStream(home)
		sender := w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(240 * ms)}, 0, abroad, newSession(), nil)).session
		w.runFor(30 * ms)
		w.made(w.pin(home, sender, out))
		later := w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 0, home, w.synced(home, out), nil))
		w.shows(w.get(home, 0, later.session), later.write.number)
	})
}

func TestAMarkWhoseWriteWasDestroyedIsLost(t *testing.T) {
	for _, nodes := range [][]int{{3}, {3, 3}} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			direct(t, Disaster, nodes, asItIs, func(w *world) {
				w.runFor(second)
				sender, receiver := w.machines[0], w.machines[len(w.machines)-1]
				out, mend := w.openStream(sender), w.isolateRegion(0)
				w.set(sender, 0, newSession())
				w.destroy(0, 0)
				mend()
				w.awaitReady()
				w.runFor(2 * second)
				w.expect(gateway.ErrLost, w.ask(w.sync(receiver, newSession(), out)))

				out = w.openStream(sender)
				w.set(sender, 0, newSession())
				w.shows(w.get(receiver, 0, w.synced(receiver, out)), len(w.writes)-1)
			})
		})
	}
}

func TestAMarkWhoseWriteARestoreTookIsLost(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		restart := func(meanwhile func()) {
			for _, m := range w.machines {
				m.stop(ms)
			}
			meanwhile()
			w.runFor(second)
			for _, m := range w.machines {
				m.start()
			}
			w.awaitReady()
			w.runFor(second)
		}
		restart(func() { backUp(w.machines) })
		out := w.openStream(w.machines[0])
		(&handler{world: w}).do(&gateway.Op{Kind: gateway.Set, Value: []byte("late")}, nil)
		restart(func() {
			for _, m := range w.machines {
				m.disk.batches = m.disk.backup
			}
		})
		w.expect(gateway.ErrLost, w.ask(w.sync(w.machines[1], newSession(), out)))
		w.synced(w.machines[1], w.openStream(w.machines[0]))
	})
}

func TestOnlyACookiesMarkLapsesAndOnlyInAMinutesSilence(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.runFor(second)
		out, cookie, m := w.openStream(w.regions[1][0]), w.openStream(w.regions[1][0]), w.regions[0][0]
		cookie.mark.Cookie = true
		mend := w.isolateRegion(1)
		w.runFor(58 * second)
		w.expect(gateway.ErrTryAgain, w.ask(w.sync(m, newSession(), cookie)))
		w.runFor(3 * second)
		w.synced(m, cookie)
		w.expect(gateway.ErrTryAgain, w.ask(w.sync(m, newSession(), cookie, out)))

		mend()
		w.runFor(2 * second)
		w.set(w.regions[1][0], 0, newSession())
		w.shows(w.get(m, 0, w.synced(m, cookie)), 0)
	})
}

func TestAMarkOfARetiredRegionIsLostOnlyIfThatIsGone(t *testing.T) {
	for name, planned := range map[string]bool{"planned": true, "gone": false} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
				w.runFor(second)
				out, m := w.openStream(w.regions[1][0]), w.regions[0][0]
				w.set(w.regions[1][0], 0, newSession())
				if planned {
					w.retireCleanly()
					w.runFor(2 * second)
					w.shows(w.get(m, 0, w.made(w.sync(m, newSession(), out)).session), 0)
				} else {
					w.runFor(second)
					w.retire()
					w.runFor(2 * second)
					w.expect(gateway.ErrLost, w.ask(w.sync(m, newSession(), out)))
				}
				w.shows(w.get(m, 0, w.made(w.syncAll(m, newSession())).session), 0)
			})
		})
	}
}

func TestASyncOfAClosedRegionGivesATokenThatOutlastsIt(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, twoShards, func(w *world) {
		w.runFor(second)
		out, m := w.openStream(w.regions[1][0]), w.regions[0][0]
		w.set(w.regions[1][0], 0, newSession())
		w.edit(1, func(region *topology.Region) { region.Closed = true })
		w.runFor(second)
		w.shows(w.get(m, 0, w.made(w.sync(m, newSession(), out)).session), 0)
		last := w.made(w.syncAll(m, newSession())).session
		w.retire()
		w.runFor(2 * second)
		w.shows(w.get(m, 0, last), 0)
	})
}

// syncCost is what some syncs took, in all.
type syncCost struct {
	tallies, messages, batches int
	slowest                    stamp.Time
}

// costOfSyncs spreads so many over a span and over the nodes.
func (w *world) costOfSyncs(out *stream, syncs int, span stamp.Time) (cost syncCost) {
	w.tap = func(_ *pipe, batch []byte) {
		var reader wire.Reader
		for cost.batches++; len(batch) > 0; cost.messages++ {
			var m wire.Message
			_, m, batch, _ = reader.Next(batch)
			if req, ok := m.(*wire.Request); ok && req.Verb == wire.Tally {
				cost.tallies++
			}
		}
	}
	defer func() { w.tap = nil }()
	var errs []error
	for i := range syncs {
		c := w.sync(w.machines[i%len(w.machines)], newSession(), out)
		c.then = func(*call) { errs, cost.slowest = append(errs, c.op.Err), max(cost.slowest, w.now-c.start) }
		w.send(c, span*stamp.Time(i)/stamp.Time(syncs))
	}
	if w.runFor(span + 50*ms); len(errs) != syncs || errors.Join(errs...) != nil {
		w.failf("of %d syncs, %d were answered: %v", syncs, len(errs), slices.Compact(errs))
	}
	return cost
}

func TestSyncsSharePollsInARegionOfAHundredNodes(t *testing.T) {
	const shards, span = 132, 100 * ms
	t.Parallel()
	err := playStory(0, Chaos, []int{100}, func(p *plan) { p.shards = shards }, func(w *world) {
		w.runFor(second)
		out := w.openStream(w.machines[0])
		w.costOfSyncs(out, 100, span) // opens the links
		for _, syncs := range []int{0, 1, 1000, 20_000} {
			w.runFor(500 * ms)
			cost := w.costOfSyncs(out, syncs, span)
			t.Logf("%d syncs in %v: %+v", syncs, span.Duration(), cost)
			const burst = 8 // after the rest, and at both ends of the span
			if polls := min(syncs, topology.Replicas*int(burst+span/w.tuning.Heartbeat)); cost.tallies > polls*shards {
				w.failf("%d syncs took %d tallies, which is over %d polls", syncs, cost.tallies, polls)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The poll's answer outruns the stream, so the pin has to wait after a trip that is longer than any wait.
func TestAPinWaitsForWhatItsFarMarkFound(t *testing.T) {
	distant := func(p *plan) { p.wan[0][1], p.wan[1][0] = 100*ms, 100*ms }
	direct(t, Chaos, []int{3, 3}, distant, func(w *world) {
		near, far := w.regions[0][0], w.regions[1][0]
		w.load(far, 8, ms)
		w.runFor(2 * second)
		for range 20 {
			mark, _ := far.node.Mark()
			if err := w.await(near, &gateway.Op{Kind: gateway.Pin, Marks: token.Marks{mark}}).Err; err != nil {
				w.failf("the pin gave %v", err)
			}
		}
	})
}
