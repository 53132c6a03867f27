package sim

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var decisionSeeds = flag.Uint64("decision-seeds", 250, "how many schedules with decisions to run")

func TestSchedulesWithDecisions(t *testing.T) {
	counts := map[string]int64{}
	for result := range Many(1, *decisionSeeds, runtime.GOMAXPROCS(0), Options{Decisions: true}) {
		if result.Err != nil {
			t.Fatalf("seed %d: %v\nreplay: %s", result.Seed, result.Err, result.Replay())
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{
		"decisions checked", "reads of decided keys checked", "histories linearized", "watches that held", "fills of decided keys",
		"messages that write decided keys", "changes of TTL that became decisions", "homes moved", "homes given to keys in use", "decisions refused on free keys",
		"decisions resumed", "fault: blackout", "node: state copies",
	} {
		if counts[what] == 0 {
			t.Errorf("%d schedules had no %q", *decisionSeeds, what)
		}
	}
	if hard := counts["histories too hard to linearize"]; hard > 0 {
		t.Errorf("%d histories were left unjudged", hard)
	}
}

var seat = []byte("seat")

// seatOp returns a call on the seat, with a new ID.
func (w *world) seatOp(kind gateway.Kind, value []byte) gateway.Op {
	return gateway.Op{Kind: kind, Keys: [][]byte{seat}, Value: value, ID: stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}}
}

func (w *world) seatDecision(words ...string) gateway.Op {
	return w.seatOp(gateway.Decide, keycmd.Command(words...))
}

// attempt sends one copy of a call, and returns as soon as that is answered.
func (w *world) attempt(m *machine, op gateway.Op) (answer *gateway.Op) {
	w.sendErrand(&errand{what: "call", op: op, judge: func(*gateway.Op) {}}, m, 0, func(op *gateway.Op) { answer = op })
	w.stepUntil("an answer", func() bool { return answer != nil })
	return answer
}

func (w *world) stepUntil(what string, done func() bool) {
	for deadline := w.now + recoverWithin; !done(); w.runFor(20) {
		if w.now > deadline {
			w.failf("stuck: waiting for %s", what)
		}
	}
}

// insist sends copies until one succeeds.
func (w *world) insist(m *machine, op gateway.Op) *gateway.Op {
	for deadline := w.now + 2*second; ; w.runFor(5 * ms) {
		answer := w.attempt(m, op)
		if answer.Err == nil {
			return answer
		} else if !answer.Refused() || w.now > deadline {
			w.failf("refused: %q at %v: %v", op.Value, m, answer.Err)
		}
	}
}

// expectReply insists on a decision, whose reply is to be a text or a number.
func (w *world) expectReply(m *machine, op gateway.Op, want string) {
	answer := w.insist(m, op)
	reply := keycmd.Reply(answer.Results[0].Value).Value()
	got := string(reply.Text)
	if reply.Kind == ':' {
		got = fmt.Sprint(reply.Int)
	}
	if got != want {
		w.failf("wrong reply: %q at %v got %q, and not %q", op.Value, m, got, want)
	}
}

func (w *world) expectSeat(want string) {
	w.runFor(convergeWithin)
	for _, m := range w.machines {
		if got := w.insist(m, gateway.Op{Keys: [][]byte{seat}}).Results[0].Value; string(got) != want {
			w.failf("wrong value: %v has %q, and not %q", m, got, want)
		}
	}
}

// deciders returns the holders of the seat's shard in the first region, in the order in which they are asked.
func (w *world) deciders() (order []*machine) {
	for _, replica := range w.groups(0)[0] {
		order = append(order, w.machine(replica.Holder.Node))
	}
	return order
}

func (w *world) part(a, b []*machine, d stamp.Time) {
	w.cutPipes(d, slices.Concat(pipesBetween(a, b), pipesBetween(b, a))...)
}

func graceOf(grace stamp.Time) func(*plan) { return func(p *plan) { p.tuning.Grace = grace } }

func TestDecisionsStopBrieflyForAnyReplica(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		count, at := 0, w.outsider()
		for _, fail := range []func(*machine, stamp.Time){w.pauseFor, w.crashFor} {
			for _, m := range w.deciders() {
				w.after(w.between(20*ms, 30*ms), func() { fail(m, 150*ms) })
				for end := w.now + 400*ms; w.now < end; {
					began := w.now
					count++
					if w.expectReply(at, w.seatDecision("INCR"), fmt.Sprint(count)); w.now-began >= 50*ms {
						w.failf("slow: an increment took %v when %v failed", (w.now - began).Duration(), m)
					}
				}
				w.awaitReady()
			}
		}
	})
}

func TestDecisionsWaitForTheOperatorAfterTwoMachinesLosePower(t *testing.T) {
	direct(t, Disaster, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.runFor(second)
		w.part(order[2:], order[:2], 100*ms)
		hold := w.seatDecision("INCR")
		w.expectReply(order[0], hold, "1")
		w.powerCut(0, order[:2])
		w.runFor(second)
		w.awaitReady()
		if err := w.attempt(order[0], w.seatDecision("INCR")).Err; err == nil || !strings.Contains(err.Error(), "waypoint home resume") {
			w.failf("not halted: %v", err)
		}
		w.resumeDecisions()
		w.runFor(second)
		if err := w.attempt(order[0], hold).Err; !errors.Is(err, gateway.ErrBadID) {
			w.failf("an ID from before the loss got %v", err)
		}
		w.expectReply(order[1], w.seatDecision("INCR"), "2")
	})
}

func TestDecisionsOutlastABlackoutIfNodesAlwaysSync(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.syncAlways = true }, func(w *world) {
		first := w.seatDecision("INCR")
		w.expectReply(w.machines[0], first, "1")
		for _, m := range w.machines {
			m.cutPower(0)
			w.restartAfter(m, 10*ms)
		}
		w.awaitReady()
		w.expectReply(w.machines[1], first, "1")
		w.expectReply(w.machines[2], w.seatDecision("INCR"), "2")
	})
}

func TestDecisionsMoveWithTheirReceipts(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		old, heir := w.regions[0], w.regions[1]
		w.part(old, heir, 500*ms)
		first := w.seatDecision("INCR")
		w.expectReply(old[0], first, "1")
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "seat", Region: 1})
		w.runFor(50 * ms)
		if answer := w.attempt(heir[0], w.seatDecision("INCR")); !answer.Refused() {
			w.failf("the heir did not wait for the release: %v", answer.Err)
		}
		w.expectReply(heir[0], first, "1")
		w.expectReply(old[1], w.seatDecision("INCR"), "2")
	})
}

func TestDecisionsOfADestroyedHomeWaitForTheOperator(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, func(p *plan) { p.retires, p.gone = true, true }, func(w *world) {
		heir := w.regions[0][0]
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		first := w.seatDecision("INCR")
		w.runFor(second)
		w.expectReply(heir, first, "1")
		w.lostRegion = 1 << 1
		w.retire()
		w.runFor(100 * ms)
		if err := w.attempt(heir, w.seatDecision("INCR")).Err; err == nil || !strings.Contains(err.Error(), "waypoint home resume") {
			w.failf("not halted: %v", err)
		}
		w.resumeDecisions()
		w.runFor(500 * ms)
		w.expectReply(heir, w.seatDecision("INCR"), "2")
		if answer := w.attempt(heir, first); !errors.Is(answer.Err, gateway.ErrBadID) {
			w.failf("an ID from before the loss got %v", answer.Err)
		}
	})
}

func TestDecisionsAreMadeOnceForAsLongAsAnIDIsGood(t *testing.T) {
	direct(t, Chaos, []int{3}, graceOf(second), func(w *world) {
		order := w.deciders()
		w.expectReply(order[0], w.seatDecision("SET", "taken", "NX"), "OK")
		failed := w.seatDecision("SET", "mine", "NX")
		w.expectReply(order[0], failed, "")
		w.expectReply(order[0], w.seatDecision("DELIFEQ", "taken"), "1")
		w.runFor(800 * ms)
		w.expectReply(order[1], failed, "")
		// The last copy leaves its gateway while the ID is good, and arrives when it is not.
		w.runFor(failed.ID.Time + second - 5*ms - order[1].clock())
		w.pauseFor(order[0], 60*ms)
		w.pauseFor(order[2], 60*ms)
		w.attempt(order[1], failed)
		w.expectSeat("")
	})
}

func TestDecisionsThatWereGivenUpUndoNoLaterWrite(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.expectReply(order[0], w.seatDecision("SET", "first"), "OK")
		w.part(order[2:], order[:2], 400*ms)
		if answer := w.attempt(order[2], w.seatDecision("SET", "given up")); !answer.Refused() {
			w.failf("a node that is cut off got %v", answer.Err)
		}
		w.expectReply(order[0], w.seatDecision("SET", "later"), "OK")
		w.expectSeat("later")
	})
}

func TestDecisionsLoseToTheBlindWritesThatTheyMissed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.part(w.regions[0], w.regions[1], 300*ms)
		w.insist(w.regions[1][0], w.seatOp(gateway.Set, []byte("blind")))
		w.runFor(100 * ms)
		w.expectReply(w.regions[0][0], w.seatDecision("INCR"), "1")
		w.expectSeat("blind")
	})
}

func TestDecisionsBeatTheFillsThatMissedThem(t *testing.T) {
	for name, end := range map[string]func(*world) gateway.Op{
		"after a delete":   func(w *world) gateway.Op { return w.seatOp(gateway.Del, nil) },
		"after a decision": func(w *world) gateway.Op { return w.seatDecision("SET", "brief", "PX", "1") },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				home, far := w.regions[0][0], w.regions[1][0]
				w.insist(home, w.seatOp(gateway.Set, nil)) // so recent that no result is lifted
				w.insist(home, end(w))
				w.runFor(second)
				w.part(w.regions[0], w.regions[1], 300*ms)
				w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
				miss := w.insist(far, gateway.Op{Keys: [][]byte{seat}, Load: new(wire.LoadOptions)})
				w.insist(far, gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("row"), Ticket: miss.Results[0].Ticket})
				w.expectSeat("held")
			})
		})
	}
}

func TestDecisionsMakeAnAbsenceFinal(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		set := w.seatOp(gateway.Set, []byte("blind"))
		set.TTL = second
		w.insist(home, set)
		w.runFor(800 * ms)
		w.part(w.regions[0], w.regions[1], 500*ms)
		w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}})
		w.runFor(300 * ms)
		w.expectReply(home, w.seatDecision("GET"), "")
		w.expectSeat("")
	})
}

// A decider stops with an open proposal, for longer than tombstones are kept.
func TestDecisionsThatArePublishedLateMeetTheirTombstones(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(graceOf(200*ms)), func(w *world) {
		order := w.deciders()
		w.runFor(second)
		w.expectReply(order[0], w.seatDecision("INCR"), "1")
		w.runFor(10 * ms)
		w.cutPipes(2*second, pipesBetween(order[1:], order[:1])...)
		w.sendErrand(&errand{op: w.seatDecision("INCR"), judge: func(*gateway.Op) {}}, order[0], 0, func(*gateway.Op) {})
		w.runFor(2 * ms)
		w.pauseFor(order[0], 2*second)
		w.insist(w.regions[1][0], w.seatOp(gateway.Del, nil))
		w.runFor(2 * second)
		w.expectSeat("")
	})
}

func TestDecisionsAreNotEvicted(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.memory, p.squeezes, p.evict = tightMemory, true, true }, func(w *world) {
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "1")
		w.runFor(200 * ms)
		w.squeeze(w.machines[0])
		w.runFor(w.length)
		if w.machines[0].node.Status().Counters.Evictions == 0 {
			w.failf("nothing was evicted")
		}
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "2")
	})
}

func TestDecisionsOfATTLLeaveARowARow(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, readThrough := w.machines[0], gateway.Op{Keys: [][]byte{seat}, ReadsThrough: true, Load: new(wire.LoadOptions)}
		w.insist(m, gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("row"), Ticket: w.insist(m, readThrough).Results[0].Ticket})
		w.expectSeat("row")
		w.expectReply(m, w.seatDecision("EXPIRE", "100"), "1")
		if w.expectSeat("row"); w.insist(m, readThrough).Results[0].Written {
			w.failf("the row passes for a written value")
		}
		w.expectReply(m, w.seatDecision("SET", "row", "XX"), "OK")
		if w.expectSeat("row"); !w.insist(m, readThrough).Results[0].Written {
			w.failf("a written value passes for a row")
		}
	})
}

// pauseAtomicWrite begins one of the seat, and pauses its gateway once a journal has its mark, or its commit record.
func (w *world) pauseAtomicWrite(committed bool, pause stamp.Time) {
	op := w.seatOp(gateway.Atomic, nil)
	op.Changes = []gateway.Change{{Key: seat, Value: []byte("10")}, {Key: []byte("other"), Value: []byte("x")}}
	m := w.outsider()
	w.sendErrand(&errand{op: op, judge: func(*gateway.Op) {}}, m, 0, func(*gateway.Op) {})
	w.stepUntil("its step", func() bool {
		return slices.ContainsFunc(w.custody.changes[string(seat)], func(ch change) bool { return !committed || ch.written.Time != 0 })
	})
	w.pauseFor(m, pause)
}

func TestDecisionsSeeAValueThatIsOnlyInACommitRecord(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		m := w.deciders()[0]
		w.pauseAtomicWrite(true, second)
		w.runFor(10 * ms)
		op := w.seatDecision("INCR")
		op.Token = w.insist(m, gateway.Op{Keys: [][]byte{[]byte("other")}, Plain: true}).Token
		w.expectReply(m, op, "11")
		w.expectSeat("11")
	})
}

func TestDecisionsStayBelowAnAtomicWriteThatCommitsLate(t *testing.T) {
	direct(t, Chaos, []int{4}, graceOf(second), func(w *world) {
		w.pauseAtomicWrite(false, 800*ms)
		w.runFor(700 * ms)
		w.expectReply(w.deciders()[0], w.seatDecision("INCR"), "1")
		w.expectSeat("10")
	})
}

func TestDecisionsPassOnTheirTokensPast(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		write, op := w.seatOp(gateway.Set, nil), w.seatDecision("INCR")
		write.Keys = [][]byte{[]byte("other")}
		op.Token = w.insist(w.regions[1][0], write).Token
		w.runFor(30 * ms)
		w.expectReply(w.regions[0][0], op, "1")
		read := w.insist(w.regions[0][0], gateway.Op{Keys: [][]byte{seat}, Plain: true})
		if !read.Token.Cut.Covers(new(op.Token.Past())) {
			w.failf("a reader of the result does not depend on the write before it")
		}
	})
}

func TestDecisionsFindNoValueThatTheirSessionSawExpire(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", "held", "PX", "150"), "OK")
		early, op := w.seatOp(gateway.Set, nil), w.seatDecision("GET")
		early.Keys, early.ID.Time = [][]byte{[]byte("other")}, early.ID.Time+200*ms
		op.Token = w.insist(m, early).Token
		w.expectReply(m, op, "")
	})
}

func TestDecisionsOfAnHeirWaitForAllThatSurvives(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, func(p *plan) { p.retires, p.gone = true, true }, func(w *world) {
		heir := w.regions[0]
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 2})
		w.runFor(second)
		w.part(heir, w.machines[len(heir):], 2*second)
		w.expectReply(w.regions[1][0], w.seatDecision("INCR"), "1")
		w.lostRegion = 1 << 2
		w.retire()
		w.resumeDecisions()
		w.runFor(500 * ms)
		w.expectReply(heir[0], w.seatDecision("INCR"), "2")
	})
}

func TestSchedulesWithDecisionsThatOnceFailed(t *testing.T) {
	for story, seed := range map[string]uint64{
		"the delete for a lost commit record goes to no key": 111068,
	} {
		if result := Run(seed, Options{Decisions: true}); result.Err != nil {
			t.Errorf("%s: %v\nreplay: %s", story, result.Err, result.Replay())
		}
	}
}

func TestDecisionsThatDeleteAnAbsentKeyCancelItsFills(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		miss := w.insist(m, gateway.Op{Keys: [][]byte{seat}, Load: new(wire.LoadOptions)})
		w.expectReply(m, w.seatDecision("GETDEL"), "")
		w.insist(m, gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("old row"), Ticket: miss.Results[0].Ticket})
		w.expectSeat("")
	})
}
