package sim

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Stories of crossings that are open while something else goes on.

const crossedKeys = 3000

// forCrossedKeys makes a call of each.
func (w *world) forCrossedKeys(m *machine, op func() gateway.Op, judge func(*gateway.Op)) {
	open := 0
	for i := range crossedKeys {
		call := op()
		call.Keys, call.Done = numberedKey(i), func(done *gateway.Op) { w.expectError(done, nil); judge(done); open-- }
		open++
		if m.submit(&call); i%500 == 499 {
			w.stepUntil("answers", func() bool { return open == 0 })
		}
	}
}

// waysToDisturbTheHome are for a cluster whose first region decides.
func waysToDisturbTheHome() map[string]func(*world) {
	together := func(stop func(*machine)) func(*world) {
		return func(w *world) {
			for _, m := range w.regions[0][:3] {
				stop(m)
			}
			w.runFor(10 * ms)
			for _, m := range w.regions[0][:3] {
				m.start()
			}
		}
	}
	inTurn := func(stop func(*machine)) func(*world) {
		return func(w *world) {
			for _, m := range w.regions[0] {
				stop(m)
				m.start()
				w.awaitReady()
			}
		}
	}
	crash := func(m *machine) { m.stop(ms) }
	return map[string]func(*world){
		"crashes in turn":  inTurn(crash),
		"crashes together": together(crash),
		"planned restarts": together((*machine).stopAsPlanned),
		"empty disks":      inTurn(func(m *machine) { m.stop(ms); m.disk.batches, m.disk.whole, m.damaged = nil, false, true }),
		"checkpoints": func(w *world) {
			for _, m := range w.regions[0] {
				m.enter()
				m.writeJournal()
				old := len(m.disk.batches)
				for m.node.BeginCheckpoint(); !m.node.ContinueCheckpoint(10_000); {
					m.writeJournal()
				}
				m.writeJournal()
				m.leave()
				m.disk.batches, m.disk.unsynced = m.disk.batches[old:], 0
			}
			together(crash)(w)
		},
		"a move of the home": func(w *world) { w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1}) },
	}
}

func TestDecisionsOutlastDeletesThoughTheirHomeIsDisturbedAsItMends(t *testing.T) {
	for name, disturb := range waysToDisturbTheHome() {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(func(p *plan) { p.tuning.LogBytes = 600 }), func(w *world) {
				home, far, anyway := w.regions[0][0], w.regions[1][0], func(*gateway.Op) {}
				w.runFor(100 * ms)
				healed := w.now + second
				w.part(w.regions[0], w.regions[1], second)
				for range 2 {
					w.forCrossedKeys(far, func() gateway.Op { return w.seatOp(gateway.Del, nil) }, anyway)
				}
				w.runFor(10 * ms)
				w.forCrossedKeys(home, func() gateway.Op { return w.seatDecision("SET", "held", "NX") }, anyway)
				w.runFor(healed + 600*ms - w.now)
				disturb(w)
				w.awaitReady()
				for _, m := range []*machine{far, home, far, home} {
					w.forCrossedKeys(m, func() gateway.Op { return gateway.Op{} }, func(op *gateway.Op) {
						if !op.Results[0].Found {
							w.failf("wrong value: %s has none at %v", op.Keys[0], m)
						}
					})
					w.runFor(2 * second)
				}
			})
		})
	}
}

func TestDecisionsTakeNoValueTwiceBesideDeletesFromAfar(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		taken, made, end := map[string]bool{}, 0, w.now+second
		var work func(m *machine, turn int)
		work = func(m *machine, turn int) {
			op := w.seatDecision("GETDEL")
			if made++; turn%3 == 0 {
				op = w.seatDecision("SET", fmt.Sprint(made), "NX")
			}
			op.Done = func(done *gateway.Op) {
				if w.expectError(done, nil); turn%3 != 0 {
					got := string(keycmd.Reply(done.Results[0].Value).Value().Text)
					if taken[got] && got != "" {
						w.failf("decided twice: two callers took %q", got)
					}
					taken[got] = true
				}
				if w.now < end {
					w.after(w.spread(50, 500), func() { work(m, turn+1) })
				}
			}
			m.submit(&op)
		}
		for i := range 4 {
			work(w.regions[0][i%3], 0)
		}
		for w.now < end {
			w.insist(w.regions[1][0], w.seatOp(gateway.Del, nil))
			w.runFor(15 * ms)
		}
	})
}

func TestDecisionsOutlastAnAtomicMessageThatAnotherHasReplaced(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			first := w.stampAt(home)
			w.runFor(ms)
			second := w.stampAt(home)
			w.runFor(ms)
			w.expectReply(home, sentAfter(w.seatDecision("SET", "held", "NX"), second), "OK")
			await := w.begin(far, asStep(blindWrites["an atomic write"], first, 0))
			w.insist(far, asStep(blindWrites["a set"], second, 0))
			w.expectError(await(), nil)
		})
		w.expectSeat("held")
	})
}

// A set has rightly replaced the result. A third region has it on disk when the result comes, and must show what the home does.
func TestDecisionsThatASetHasReplacedShowNowhereBesideALaterMessage(t *testing.T) {
	spills := func(p *plan) { p.tuning.SpillAfter, p.tuning.SpillBytes = 0, 0 }
	direct(t, Chaos, []int{3, 3, 3}, crossing(spills), func(w *world) {
		home, third, far := w.regions[0][0], w.regions[1][0], w.regions[2][0]
		w.runFor(second)
		w.insist(far, w.seatOp(gateway.Set, []byte("set")))
		w.runFor(ms)
		written := w.insist(far, asStep(blindWrites["a set"], w.stampAt(far), 0))
		w.runFor(60 * ms)
		w.cutPipes(40*ms, pipesBetween(w.regions[0], w.regions[1])...)
		w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		for end := w.now + second; w.now < end; w.runFor(5 * ms) {
			if got := w.insist(third, sentAfter(gateway.Op{Keys: [][]byte{seat}}, written)).Results[0].Value; string(got) != "blind" {
				w.failf("wrong value: the message's worker read %q", got)
			}
		}
		w.expectSeat("blind")
	})
}

func TestDecisionsThatAwaitTheirMendOutlastADelayedWrite(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		var delayed gateway.Op
		w.across(func(home, far *machine) {
			w.insist(far, w.seatOp(gateway.Del, nil))
			w.runFor(10 * ms)
			delayed = w.seatOp(gateway.Set, []byte("delayed"))
			w.runFor(10 * ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
		home := w.regions[0][0]
		w.stepUntil("the delete", func() bool { return home.node.Status().Replicas[0].Watermark[1] > delayed.ID.Time })
		w.expectError(w.attempt(home, delayed), gateway.ErrResend)
		w.expectSeat("held")
	})
}

func TestDecisionsThatAnExpiredSetHasReplacedStayGoneAfterARestart(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, crossing(asItIs), func(w *world) {
		w.runFor(second)
		w.part(w.machines[:6], w.regions[2], 2*second) // so that the logs keep the result
		w.across(func(home, far *machine) {
			brief := w.seatOp(gateway.Set, []byte("brief"))
			brief.TTL = 20 * ms
			w.insist(far, brief)
			w.runFor(50 * ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
		w.runFor(1500 * ms)
		before := string(w.insist(w.regions[0][0], gateway.Op{Keys: [][]byte{seat}}).Results[0].Value)
		for _, m := range w.regions[0] {
			m.stopAsPlanned()
			m.start()
			w.runFor(100 * ms)
		}
		w.awaitReady()
		w.runFor(second)
		w.expectSeat(before)
	})
}

func TestDecisionsTakeOnAChangeOfTTLOfAShardsFirstFill(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		miss := w.insist(w.regions[0][0], gateway.Op{Keys: [][]byte{seat}, Load: new(wire.LoadOptions)})
		w.insist(w.regions[0][0], sentAfter(gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("5"), Ticket: miss.Results[0].Ticket}, miss))
		w.across(func(home, far *machine) {
			w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 2 * second})
			w.expectReply(home, w.seatDecision("INCR"), "6")
		})
		w.expectSeat("6")
		w.runFor(second)
		w.expectSeat("")
	})
}

func TestDecisionsOutlastAnAtomicDeleteThatIsAppliedAfterThem(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		far, write := w.regions[1], gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: seat, Delete: true}, {Key: []byte("other"), Delete: true}}}
		w.across(func(home, _ *machine) {
			acknowledged := false
			write.Done = func(op *gateway.Op) {
				acknowledged = op.Err == nil
				w.cutPipes(2*second, pipesBetween(far[:1], w.machines)...)
			}
			far[0].submit(&write)
			w.stepUntil("the write", func() bool { return acknowledged })
			w.runFor(ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		})
		for end := w.now + 3*second; w.now < end; w.runFor(20 * ms) {
			w.expectReply(w.regions[0][0], w.seatDecision("SET", "again", "NX"), "")
		}
		w.expectSeat("held")
	})
}

func TestDecisionsOutlastADeleteAndAMessageThatHaveSettledTogether(t *testing.T) {
	for name, moves := range map[string]bool{"the home stays": false, "the home moves": true} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(func(p *plan) { p.tuning.LogBytes = 1 }), func(w *world) {
				home, far := w.regions[0][0], w.regions[1][0]
				w.runFor(100 * ms)
				w.part(w.regions[0], w.regions[1], second)
				w.insist(far, w.seatOp(gateway.Del, nil))
				w.runFor(ms)
				w.insist(far, asStep(blindWrites["a set"], w.stampAt(far), 0))
				w.runFor(10 * ms)
				held := w.insist(home, w.seatDecision("SET", "held", "NX"))
				if w.runFor(second); moves {
					w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
				}
				w.expectHeldThroughout(held, w.machines)
			})
		})
	}
}
