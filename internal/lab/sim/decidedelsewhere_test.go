package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func plainDecision(words ...string) gateway.Op {
	return gateway.Op{Kind: gateway.Decide, Keys: [][]byte{seat}, Value: keycmd.Command(words...), Plain: true}
}

func TestEveryNodeShowsAPlainDecisionThatItsRegionHasAnswered(t *testing.T) {
	direct(t, Chaos, []int{3, 4}, homed(asItIs), func(w *world) {
		for count := 1; count <= 200; count++ {
			caller, reader := pick(w.dice, w.regions[1]...), pick(w.dice, w.regions[1]...)
			w.expectReply(caller, pick(w.dice, plainDecision("INCR"), w.seatDecision("INCR")), fmt.Sprint(count))
			if got := w.insist(reader, gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Value; string(got) != fmt.Sprint(count) {
				w.failf("stale: %v has %q, after %v was told of %d", reader, got, caller, count)
			}
			w.runFor(w.between(0, 8*ms))
		}
	})
}

func TestDecisionsFromAfarSeeAnAtomicWriteThatTheirHomeHasAcknowledged(t *testing.T) {
	for name, op := range map[string]func(*world) gateway.Op{
		"plain":      func(*world) gateway.Op { return plainDecision("DECR") },
		"with an ID": func(w *world) gateway.Op { return w.seatDecision("DECR") },
		"through another key": func(w *world) gateway.Op {
			op := (&caller{w: w}).onBoth(twinOf(seat), []string{"INCR"}, seat, []string{"DECR"})
			op.Due = 0
			return op
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4, 3}, homed(func(p *plan) { p.wan[0][1], p.wan[1][0] = 110*ms, 110*ms }), func(w *world) {
				writer, far := w.outsider(), w.regions[1][0]
				w.runFor(second)
				w.expectReply(far, w.seatDecision("GET"), "")
				write := gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: seat, Value: []byte("100")}, {Key: []byte("other"), Delete: true}}}
				acknowledged := false
				write.Done = func(*gateway.Op) {
					acknowledged = true
					w.cutPipes(3*second, pipesBetween([]*machine{writer}, w.machines)...) // before it applies the values
				}
				writer.submit(&write)
				w.stepUntil("the write", func() bool { return acknowledged })
				if answer := w.attempt(far, op(w)); answer.Err != nil || w.lastReply(answer).Value().Int != 99 {
					w.failf("wrong reply: %v, %v", answer.Results, answer.Err)
				}
			})
		})
	}
}

func (w *world) watchKey(m *machine, keys [][]byte) (read *gateway.Op) {
	return w.insist(m, gateway.Op{Keys: keys, Plain: true, Outlines: true})
}

// exec reports whether the transaction ran that a read guards.
func (w *world) exec(m *machine, read *gateway.Op) bool {
	op := plainDecision("SET", "mine")
	op.Keys, op.Watch, op.Token = read.Keys, read.Watched(0), read.Token
	return w.insist(m, op).Results[0].Found
}

// expectConflict checks that such a transaction fails, and that its retry runs.
func (w *world) expectConflict(m *machine, read *gateway.Op) {
	if w.exec(m, read) {
		w.failf("unguarded: the transaction ran")
	}
	if !w.exec(m, w.watchKey(m, read.Keys)) {
		w.failf("stuck: its retry failed too")
	}
}

func TestAWatchFailsIfAValueCameAndWentBeforeItArrived(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		home, worker := w.regions[0][0], w.regions[1][0]
		w.part(w.regions[0], w.regions[1], 200*ms)
		w.expectReply(home, w.seatDecision("RPUSH", "job"), "1")
		w.expectReply(home, w.seatDecision("LPOP"), "job")
		w.runFor(20 * ms)
		read := w.watchKey(worker, [][]byte{seat})
		w.runFor(convergeWithin)
		w.expectConflict(worker, read)
	})
}

func TestAWatchFailsIfAValueCameAndWasForgotten(t *testing.T) {
	const grace = second
	direct(t, Chaos, []int{3}, graceOf(grace), func(w *world) {
		m := w.machines[0]
		read := w.watchKey(m, [][]byte{seat})
		w.insist(m, w.seatOp(gateway.Set, []byte("theirs")))
		w.insist(m, w.seatOp(gateway.Del, nil))
		w.runFor(5 * grace)
		w.expectConflict(m, read)
	})
}

func TestAWatchOfAKeyThatSomeReplicasEvictedHoldsByItsSecondTry(t *testing.T) {
	const grace = 2 * second
	for name, wait := range map[string]stamp.Time{"at once": 0, "once the evictions are forgotten": 3 * grace} {
		for home := range stamp.Region(2) {
			t.Run(fmt.Sprint(name, ", decided in region ", home), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3}, graceOf(grace), func(w *world) {
					w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: home})
					w.overfillFirstRegion()
					w.runFor(wait)
					misses := 0
					for i := range 30 {
						m, keys := w.machines[i%len(w.machines)], numberedKey(i*largeValues/30)
						read := w.watchKey(m, keys)
						if !read.Results[0].Found {
							misses++
						}
						if !w.exec(m, read) && !w.exec(m, w.watchKey(m, keys)) {
							w.failf("stuck: two transactions on %s failed at %v", keys[0], m)
						}
					}
					if misses == 0 {
						w.failf("no watcher's key was evicted")
					}
				})
			})
		}
	}
}

func TestAWatchThatFoundNoValueGuardsNoTransactionOnOneThatItsReplicaEvicted(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		w.overfillFirstRegion()
		m, misses := w.machines[0], 0
		for i := range 10 {
			keys := numberedKey(i * largeValues / 10)
			if read := w.watchKey(m, keys); !read.Results[0].Found {
				misses++
				if w.exec(m, read) {
					w.failf("unguarded: a transaction ran on the old value of %s", keys[0])
				}
				op, read := plainDecision("APPEND", "x"), w.watchKey(m, keys)
				op.Keys, op.Watch, op.Token = keys, read.Watched(0), read.Token
				w.expectReply(m, op, "1")
			}
		}
		if misses == 0 {
			w.failf("no watcher's key was evicted")
		}
	})
}

// A replica serves a moment before it has settled anything.
func TestAWatchOfANewKeyHoldsInANewCluster(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		read := w.watchKey(w.machines[0], [][]byte{seat})
		op := plainDecision("SET", "mine")
		op.Watch, op.Token = read.Watched(0), read.Token
		if op.Watch.Settled = (stamp.Vector{}); !w.insist(w.machines[0], op).Results[0].Found {
			w.failf("needless conflict: nothing had written the key")
		}
	})
}
