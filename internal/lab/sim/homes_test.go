package sim

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func farthest(p *plan) { p.wan[0][1], p.wan[1][0] = 60*ms, 60*ms }

func seatAt(r stamp.Region) topology.HomeChange {
	return topology.HomeChange{Do: topology.SetHome, Prefix: string(seat), Region: r}
}

// withhold keeps the next maps from machines, so that they hear of homes only on their links.
func (w *world) withhold(machines ...*machine) {
	for _, m := range machines {
		m.mapsFrom = w.now + 3*second
	}
}

func (w *world) plainDelete(m *machine, then func(*gateway.Op)) {
	m.submit(&gateway.Op{Kind: gateway.Del, Plain: true, Keys: [][]byte{seat}, Done: then})
}

func TestHomesAreNeededForDecisions(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		far := w.regions[1][0]
		w.freed[string(seat)] = true
		if err := w.attempt(far, w.seatDecision("INCR")).Err; !errors.Is(err, gateway.ErrFree) || !strings.HasSuffix(err.Error(), `waypoint home set "seat" B`) {
			w.failf("a decision on a free key gave %v", err)
		}
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "s"})
		w.runFor(second)
		w.expectReply(far, w.seatDecision("INCR"), "1")
		w.changeHomes(topology.HomeChange{Do: topology.FreeKeys, Prefix: "se"})
		w.runFor(second)
		w.expectError(w.attempt(far, w.seatDecision("INCR")), gateway.ErrFree)

		// The counter that is left still takes a TTL.
		retimed := w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 100 * ms})
		if w.expectSeat(""); !retimed.Results[0].Found {
			w.failf("the change of TTL found no value")
		}
	})
}

func TestHomesWaitForTheWritesFromBeforeThem(t *testing.T) {
	for name, write := range blindWrites {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, farthest, func(w *world) {
				home, far := w.regions[0], w.regions[1]
				w.insist(far[0], w.seatOp(gateway.Set, []byte("old")))
				w.runFor(second)
				mend := w.cutBetween(home, far)
				write.Keys, write.ID = [][]byte{seat}, w.seatOp(gateway.Set, nil).ID
				w.insist(far[0], write)
				want := string(w.insist(far[0], gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Value)
				w.changeHomes(seatAt(0))
				w.runFor(second)
				w.expectError(w.attempt(home[0], w.seatDecision("GET")), gateway.ErrTryAgain)
				mend()
				w.expectReply(home[0], w.seatDecision("GETSET", "held"), want)
				w.expectSeat("held")
			})
		})
	}
}

// Some links are left to carry the poll, whose answer can then be ahead of the write.
func TestHomesWaitForWhatTheirPollFound(t *testing.T) {
	for slow := range 3 {
		t.Run(strconv.Itoa(slow), func(t *testing.T) {
			direct(t, Chaos, []int{3, 9}, func(p *plan) { p.shards = 3 }, func(w *world) {
				home, far := w.regions[0], w.regions[1]
				w.runFor(second)
				mend := w.cutBetween(home, far[3*slow:3*slow+3])
				w.insist(far[0], w.seatOp(gateway.Set, []byte("5")))
				w.changeHomes(seatAt(0))
				w.teach(w.machines...)
				w.attempt(home[0], w.seatDecision("GET"))
				w.runFor(second)
				if w.attempt(home[0], w.seatDecision("SET", "1", "NX")).Err != nil {
					mend()
					w.runFor(second)
				}
				w.expectReply(home[0], w.seatDecision("INCR"), "6")
			})
		})
	}
}

func TestHomesNeedNoOtherRegionOnceTheyAreGiven(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		home := w.regions[0]
		defer w.cutBetween(home, w.regions[1])()
		for _, m := range home {
			m.stopAsPlanned()
		}
		startAll(home)
		w.runFor(longOutage + second)
		w.expectReply(home[0], w.seatDecision("INCR"), "1")
		w.expectError(w.attempt(w.regions[1][0], w.seatOp(gateway.Del, nil)), gateway.ErrTryAgain)
	})
}

// The node has no replica, and hears of the home only with its replica's refusal.
func TestHomesAreEnforcedByReplicas(t *testing.T) {
	direct(t, Chaos, []int{3, 4}, farthest, func(w *world) {
		stale := w.regions[1][3]
		w.runFor(second)
		w.withhold(stale)
		stale.pause()
		w.changeHomes(seatAt(0))
		w.runFor(second)
		w.expectReply(w.regions[0][0], w.seatDecision("INCR"), "1")
		var deleted *gateway.Op
		del := w.seatOp(gateway.Del, nil)
		del.Done = func(op *gateway.Op) { deleted = op }
		mend := w.cutBetween(w.machines[:6], []*machine{stale})
		stale.resume()
		w.runFor(5 * ms)
		stale.submit(&del)
		mend()
		w.stepUntil("an answer", func() bool { return deleted != nil })
		if deleted.Err != nil {
			del.Done = nil
			w.insist(stale, del)
		}
		w.expectReply(w.regions[0][0], w.seatDecision("INCR"), "1")
		w.expectSeat("1")
	})
}

// One replica logs a write before it hears of the home, and the poll is answered by the other two.
func TestHomesAreNotPassedByAWriteThatWasLoggedBefore(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.tuning.WriteWait = second }, func(w *world) {
		home, late := w.regions[0][0], w.regions[1][2]
		w.runFor(second)
		w.withhold(late)
		mend := w.cutBetween(w.machines[:5], []*machine{late})
		var set *gateway.Op
		op := w.seatOp(gateway.Set, []byte("5"))
		op.Done = func(op *gateway.Op) { set = op }
		late.submit(&op)
		w.changeHomes(seatAt(0))
		w.teach(w.machines[:5]...)
		w.expectReply(home, w.seatDecision("GET"), "")
		for _, p := range pipesBetween(w.regions[1], w.regions[0]) {
			p.lag += 60 * ms
			defer func() { p.lag -= 60 * ms }()
		}
		mend()
		if w.stepUntil("an answer", func() bool { return set != nil }); set.Err == nil {
			w.expectReply(home, w.seatDecision("GET"), "5")
		}
	})
}

// The write's node pauses at each point of its work, and so once between its marks and its commit.
func TestHomesAreNotPassedByAnAtomicWriteThatWasMarkedBefore(t *testing.T) {
	for steps := 20; steps < 80; steps += 8 {
		t.Run(strconv.Itoa(steps), func(t *testing.T) {
			direct(t, Chaos, []int{3, 4}, func(p *plan) { p.tuning.WriteWait = second }, func(w *world) {
				home, late := w.regions[0][0], w.regions[1][3]
				w.runFor(second)
				w.withhold(late)
				var set *gateway.Op
				op := w.seatOp(gateway.Atomic, nil)
				op.Changes = []gateway.Change{{Key: seat, Value: []byte("5")}, {Key: []byte("cart"), Value: []byte("5")}}
				op.Done = func(op *gateway.Op) { set = op }
				late.submit(&op)
				left := steps
				w.stepUntil("some steps", func() bool { left--; return left < 0 })
				late.pause()
				w.changeHomes(seatAt(0))
				w.teach(w.machines[:6]...)
				w.attempt(home, w.seatDecision("GET"))
				for _, p := range pipesBetween(w.regions[1], w.regions[0]) {
					p.lag += 60 * ms
					defer func() { p.lag -= 60 * ms }()
				}
				late.resume()
				if w.stepUntil("an answer", func() bool { return set != nil }); set.Err == nil {
					w.expectReply(home, w.seatDecision("GET"), "5")
				}
			})
		})
	}
}

func TestHomesTakeNoWriteWhileTheLastMayStillDecide(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		old, heir := w.regions[0], w.regions[1]
		mend := w.cutBetween(old, heir)
		w.withhold(old...)
		w.changeHomes(seatAt(1))
		w.teach(heir...)
		w.expectError(w.attempt(heir[0], w.seatOp(gateway.Del, nil)), gateway.ErrTryAgain)
		w.expectReply(old[0], w.seatDecision("SET", "held", "NX"), "OK")
		mend()
		w.runFor(3 * second)
		w.expectSeat("held")
		w.insist(old[0], w.seatOp(gateway.Set, []byte("5")))
		w.expectReply(heir[0], w.seatDecision("INCR"), "6")
	})
}

func TestHomesStopDecidingKeysThatAreToBeFreed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		home, far := w.regions[0], w.regions[1]
		w.proposeHomes(topology.HomeChange{Do: topology.FreeKeys, Prefix: string(seat)})
		w.stepUntil("the change", func() bool { return !w.scopes().MovingHomes() })
		w.freed[string(seat)] = true
		w.withhold(home...)
		defer w.cutBetween(home, far)()
		w.teach(far...)
		w.insist(far[0], w.seatOp(gateway.Del, nil))
		w.expectError(w.attempt(home[0], w.seatDecision("SET", "held", "NX")), gateway.ErrFree)
	})
}

func TestHomesCountEachValueOnce(t *testing.T) {
	for name, nodes := range map[string][]int{"one region": {3}, "two": {3, 3}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, nodes, func(p *plan) { p.allHomed = len(nodes) > 1 }, func(w *world) {
				for range 20 {
					w.insist(pick(w.dice, w.machines...), w.seatOp(gateway.Set, []byte("code")))
					answers, counted := 0, 0
					for _, m := range w.machines {
						w.after(w.between(0, 2*ms), func() {
							w.plainDelete(m, func(op *gateway.Op) {
								if answers++; op.Err != nil {
									w.failf("a delete gave %v", op.Err)
								} else if op.Results[0].Found {
									counted++
								}
							})
						})
					}
					if w.stepUntil("the answers", func() bool { return answers == len(w.machines) }); counted != 1 {
						w.failf("%d deletes counted the value", counted)
					}
				}
			})
		})
	}
}

// The set's ID leads, so it beats the version that the delete began with.
func TestHomesCountNoValueThatStays(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for range 60 {
			var set, deleted *gateway.Op
			w.after(w.between(0, 2*ms), func() {
				op := w.seatOp(gateway.Set, []byte("code"))
				op.ID.Time += 20 * ms
				w.highest += 20 * ms
				op.Done = func(op *gateway.Op) { set = op }
				pick(w.dice, w.machines...).submit(&op)
			})
			w.after(w.between(0, 2*ms), func() { w.plainDelete(pick(w.dice, w.machines...), func(op *gateway.Op) { deleted = op }) })
			w.stepUntil("the answers", func() bool { return set != nil && deleted != nil })
			w.runFor(50 * ms)
			want := "code"
			if deleted.Err != nil || set.Err != nil {
				w.failf("got %v and %v", deleted.Err, set.Err)
			} else if deleted.Err == nil && deleted.Results[0].Found {
				want = ""
			}
			w.expectReply(w.machines[0], w.seatDecision("GETDEL"), want)
		}
	})
}

// The counter starts with an ID that leads, so that the delete's version leads too.
func TestHomesPutADeleteAmongIncrements(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		const increments = 24
		for range 30 {
			start := w.seatOp(gateway.Set, []byte("100"))
			start.ID.Time += w.between(0, 20*ms)
			w.highest += 20 * ms
			w.insist(w.machines[0], start)
			answers, after := 0, 0
			answered := func(op *gateway.Op) {
				if answers++; op.Err != nil {
					w.failf("a call gave %v", op.Err)
				} else if op.Kind == gateway.Decide && keycmd.Reply(op.Results[0].Value).Value().Int < 100 {
					after++
				}
			}
			for range increments {
				w.after(w.between(0, 4*ms), func() {
					op := w.seatDecision("INCR")
					op.Done = answered
					pick(w.dice, w.machines...).submit(&op)
				})
			}
			w.after(w.between(0, 2*ms), func() { w.plainDelete(pick(w.dice, w.machines...), answered) })
			w.stepUntil("the answers", func() bool { return answers > increments })
			w.expectReply(w.machines[0], w.seatDecision("INCR"), strconv.Itoa(after+1))
			w.runFor(100 * ms)
		}
	})
}

func TestHomesShowAWriteInItsCallersRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 4}, homed(asItIs), func(w *world) {
		far, other := w.regions[1], []byte("cart")
		for i := range 20 {
			value := []byte{byte('a' + i)}
			write := w.seatOp(gateway.Set, value)
			if i%2 == 0 {
				write.Kind, write.Value, write.Changes = gateway.Atomic, nil, []gateway.Change{{Key: seat, Value: value}, {Key: other, Value: value}}
			}
			w.insist(far[i%len(far)], write)
			if got := w.insist(far[(i+1)%len(far)], gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Value; string(got) != string(value) {
				w.failf("stale: %q, and not %q", got, value)
			}
		}
	})
}

// The first change of TTL that goes to the new home gets there before it shows the last write that was made here.
func TestHomesLetAPlainChangeOfTTLSeeItsRegionsWritesFromBeforeThem(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, farthest, func(w *world) {
		far := w.regions[1]
		for round := range 8 {
			w.changeHomes(topology.HomeChange{Do: topology.FreeKeys, Prefix: string(seat)})
			w.runFor(second)
			w.after(w.spread(ms, 20*ms), func() { w.changeHomes(seatAt(0)) })
			for end := w.now + 300*ms; w.now < end; {
				value := fmt.Append(nil, round, w.now)
				w.insist(far[0], w.seatOp(gateway.Set, value))
				got := w.insist(far[1], gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 60 * second}).Results[0].Value
				if string(got) != string(value) {
					w.failf("stale: a change of TTL found %q after %q", got, value)
				}
			}
		}
	})
}

// The write before has an ID that leads, and was made here.
func TestHomesLetAPlainWriteBeatItsRegionsWritesFromBeforeThem(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, farthest, func(w *world) {
		far := w.regions[1]
		w.highest += 60 * second
		for round := range 50 { // about one in thirty has the timing
			w.changeHomes(topology.HomeChange{Do: topology.FreeKeys, Prefix: string(seat)})
			w.runFor(second)
			w.after(w.spread(ms, 20*ms), func() { w.changeHomes(seatAt(0)) })
			for end := w.now + 300*ms; w.now < end; {
				value := fmt.Append(nil, round, w.now)
				op := w.seatOp(gateway.Set, []byte("x"))
				op.ID.Time += 240 * ms
				w.insist(far[0], op)
				w.insist(far[1], gateway.Op{Kind: gateway.Set, Plain: true, Keys: [][]byte{seat}, Value: value})
				if got := w.insist(far[1], gateway.Op{Plain: true, Keys: [][]byte{seat}}).Results[0].Value; string(got) != string(value) {
					w.failf("stale: found %q after %q", got, value)
				}
			}
		}
	})
}

// The free key's last write has an ID that leads, and has yet to reach the home.
func TestHomesLetAPlainAtomicWriteBeatItsFreeKeys(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, farthest, func(w *world) {
		far, free := w.regions[1][0], []byte("cart")
		w.changeHomes(seatAt(0))
		w.runFor(second)
		w.insist(far, gateway.Op{Kind: gateway.Set, Keys: [][]byte{free}, Value: []byte("first"), ID: stamp.Version{Time: far.clock() + 240*ms, Rand: 1}})
		w.highest += 250 * ms
		w.insist(far, gateway.Op{Kind: gateway.Atomic, Plain: true, Changes: []gateway.Change{{Key: seat, Value: []byte("second")}, {Key: free, Value: []byte("second")}}})
		w.expectSeat("second")
		if got := w.insist(far, gateway.Op{Keys: [][]byte{free}}).Results[0].Value; string(got) != "second" {
			w.failf("the free key has %q", got)
		}
	})
}

func TestHomesLeavePinsInTheirOwnRegion(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		defer w.cutBetween(w.regions[0], w.regions[1])()
		w.runFor(second)
		w.insist(w.regions[1][0], gateway.Op{Kind: gateway.Pin})
	})
}
