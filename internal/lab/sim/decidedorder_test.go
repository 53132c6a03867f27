package sim

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of a result's place among the other writes of its key.

// blindWrites has each way to replace the seat without its home.
var blindWrites = map[string]gateway.Op{
	"a set":           {Kind: gateway.Set, Keys: [][]byte{seat}, Value: []byte("blind")},
	"a delete":        {Kind: gateway.Del, Keys: [][]byte{seat}},
	"an atomic write": {Kind: gateway.Atomic, Changes: []gateway.Change{{Key: seat, Value: []byte("blind")}, {Key: []byte("other"), Delete: true}}},
}

func forBlindWrites(t *testing.T, nodes []int, adjust func(*plan), story func(w *world, write gateway.Op)) {
	t.Parallel()
	for name, write := range blindWrites {
		t.Run(name, func(t *testing.T) { direct(t, Chaos, nodes, adjust, func(w *world) { story(w, write) }) })
	}
}

func (w *world) stampAt(m *machine) (sent *gateway.Op) {
	op := gateway.Op{Kind: gateway.Stamp, Done: func(op *gateway.Op) { sent = op }}
	m.submit(&op)
	w.stepUntil("a stamp", func() bool { return sent != nil })
	w.highest = max(w.highest, sent.Stamp.Time)
	return sent
}

// asStep makes op a step of a message.
func asStep(op gateway.Op, message *gateway.Op, step int) gateway.Op {
	op.Token = message.Token
	op.SetStep(message.Stamp, step)
	return op
}

// sentAfter makes op the next call of a session.
func sentAfter(op gateway.Op, last *gateway.Op) gateway.Op {
	op.Token = last.Token
	return op
}

func plainly(op gateway.Op) gateway.Op {
	op.Plain, op.ID = true, stamp.Version{}
	return op
}

// begin sends one copy of a call, and returns what waits for its answer.
func (w *world) begin(m *machine, op gateway.Op) (await func() *gateway.Op) {
	var answer *gateway.Op
	w.sendErrand(&errand{what: "call", op: op, judge: func(*gateway.Op) {}}, m, 0, func(op *gateway.Op) { answer = op })
	return func() *gateway.Op {
		w.stepUntil("an answer", func() bool { return answer != nil })
		return answer
	}
}

func (w *world) expectError(answer *gateway.Op, want error) {
	if !errors.Is(answer.Err, want) {
		w.failf("wrong answer: got %v, and not %v", answer.Err, want)
	}
}

func TestDecisionsOutlastAMessageThatWasSentBefore(t *testing.T) {
	forBlindWrites(t, []int{3}, asItIs, func(w *world, write gateway.Op) {
		m := w.machines[0]
		message := w.stampAt(m)
		w.expectReply(m, sentAfter(w.seatDecision("SET", "held", "NX"), message), "OK")
		w.expectError(w.attempt(w.machines[1], asStep(write, message, 0)), gateway.ErrStale)
		w.expectSeat("held")
	})
}

func TestDecisionsLoseToAMessageThatIsSentAfterwards(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		stamping := gateway.Op{Kind: gateway.Stamp, Done: func(*gateway.Op) {}}
		stamping.Token = w.insist(m, w.seatDecision("INCR")).Token
		m.submit(&stamping)
		w.expectReply(m, w.seatDecision("SET", "fails", "NX"), "")
		w.insist(m, asStep(blindWrites["a set"], &stamping, 0))
		w.expectSeat("blind")
	})
}

func TestDecisionsKeepTheirPlaceAmongAMessagesSteps(t *testing.T) {
	direct(t, Chaos, []int{3}, graceOf(2*second), func(w *world) {
		m := w.machines[0]
		w.runFor(2 * second)
		message := w.stampAt(m)
		w.runFor(1500 * ms)
		for range 2 { // deliveries
			w.expectReply(m, asStep(w.seatDecision("SET", "running", "NX"), message, 0), "OK")
			w.insist(m, asStep(w.seatOp(gateway.Set, []byte("100")), message, 1))
			w.expectReply(m, asStep(w.seatDecision("DECR"), message, 2), "99")
		}
		w.expectSeat("99")
	})
}

func TestDecisionsOutlastAWriteWhoseClientHadGivenUp(t *testing.T) {
	forBlindWrites(t, []int{3}, asItIs, func(w *world, write gateway.Op) {
		order := w.deciders()
		write.ID = w.seatOp(gateway.Set, nil).ID
		w.pauseFor(order[2], 200*ms)
		await := w.begin(order[2], write)
		w.runFor(120 * ms)
		w.expectReply(order[0], w.seatDecision("SET", "held", "NX"), "OK")
		if await().Err == nil {
			w.failf("an old write was acknowledged")
		}
		w.expectError(w.attempt(order[1], write), gateway.ErrResend)
		w.expectSeat("held")
	})
}

func TestDecisionsOutlastAPlainWriteThatWaited(t *testing.T) {
	writes := map[string]gateway.Op{"a decision": {Kind: gateway.Decide, Keys: [][]byte{seat}, Value: keycmd.Command("GETSET", "old")}}
	maps.Copy(writes, blindWrites)
	for name, write := range writes {
		t.Run(name+" in a stall", func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				write := plainly(write)
				await := w.stallWith(w.outsider(), write)
				w.expectReply(w.deciders()[0], w.seatDecision("SET", "held", "NX"), "OK")
				w.expectError(await(), gateway.ErrTryAgain)
				w.expectSeat("held")
			})
		})
		t.Run(name+" behind reads", func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				write := plainly(write)
				w.expectReply(w.machines[0], w.seatDecision("SET", "held", "NX"), "OK")
				write.Queued = 150 * ms
				w.expectError(w.attempt(w.machines[1], write), gateway.ErrTryAgain)
				w.expectSeat("held")
			})
		})
	}
}

// stallWith has a write wait at a node that stands still for 60 ms, and returns halfway through.
func (w *world) stallWith(m *machine, write gateway.Op) (await func() *gateway.Op) {
	w.pauseFor(m, 60*ms)
	w.runFor(ms)
	write.ArrivedBy = m.mono()
	await = w.begin(m, write)
	w.runFor(30 * ms)
	return await
}

func TestDecisionsThatOnlyAddAreMadeAfterAStall(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		await := w.stallWith(w.outsider(), plainly(w.seatDecision("INCR")))
		w.expectReply(w.deciders()[0], w.seatDecision("INCR"), "1")
		w.expectError(await(), nil)
		w.expectSeat("2")
	})
}

func TestDecisionsSeeWhatTheirHomeHasAcknowledged(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.expectReply(order[0], w.seatDecision("GET"), "")
		w.part(order[:1], order[1:2], second)
		for i := range 40 {
			w.insist(order[1], w.seatOp(gateway.Set, fmt.Append(nil, i)))
			w.expectReply(order[0], w.seatDecision("GET"), fmt.Sprint(i))
		}
	})
}

func TestDecisionsSeeThePlainWriteAheadOfThem(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		far := w.regions[1][0]
		set := w.insist(far, plainly(w.seatOp(gateway.Set, []byte("10"))))
		w.part(w.regions[0], w.regions[1], 1) // which loses what is on its way
		op := w.seatDecision("INCR")
		op.Follows = set.Version().Time
		w.expectReply(far, op, "11")
		w.expectSeat("11")
	})
}

func TestDecisionsThatChangeNothingBeatNoWrite(t *testing.T) {
	direct(t, Chaos, []int{3}, graceOf(2*second), func(w *world) {
		m := w.machines[0]
		w.insist(m, w.seatOp(gateway.Del, nil))
		w.runFor(10 * ms)
		write := w.seatOp(gateway.Set, []byte("late"))
		w.runFor(1800 * ms)
		w.expectReply(m, w.seatDecision("GET"), "")
		w.insist(m, write)
		w.expectSeat("late")
	})
}

func TestDecisionsLoseToAWriteThatTheyMissedHoweverOldItsID(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(graceOf(2*second)), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		w.insist(home, w.seatOp(gateway.Set, []byte("5")))
		w.runFor(10 * ms)
		del := w.seatOp(gateway.Del, nil)
		w.runFor(1900 * ms)
		w.part(w.regions[0], w.regions[1], 300*ms)
		w.insist(far, del)
		w.expectReply(home, w.seatDecision("INCR"), "6")
		w.expectSeat("")
	})
}

func TestDecisionsThatTimedOutInACutUndoNoLaterWrite(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		far := w.regions[1][0]
		w.expectReply(far, w.seatDecision("GET"), "")
		w.part(w.regions[0], w.regions[1], 400*ms)
		other := plainly(w.seatOp(gateway.Set, nil))
		other.Keys = [][]byte{[]byte("other")}
		timedOut := w.attempt(far, sentAfter(plainly(w.seatDecision("GETSET", "earlier")), w.insist(far, other)))
		w.expectError(timedOut, gateway.ErrTryAgain)
		w.insist(far, plainly(w.seatOp(gateway.Set, []byte("later"))))
		w.expectSeat("later")
	})
}

// across has two regions make their calls in a cut, and then heals it.
func (w *world) across(calls func(home, far *machine)) {
	w.runFor(100 * ms)
	w.part(w.regions[0], w.regions[1], 400*ms)
	calls(w.regions[0][0], w.regions[1][0])
}

func TestDecisionsOutlastAMessageThatCrossesThem(t *testing.T) {
	forBlindWrites(t, []int{3, 3}, crossing(asItIs), func(w *world, write gateway.Op) {
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			w.expectReply(home, sentAfter(w.seatDecision("SET", "held", "NX"), message), "OK")
			w.insist(far, asStep(write, message, 0))
		})
		for end := w.now + 600*ms; w.now < end; {
			w.expectReply(w.regions[0][1], w.seatDecision("SET", "again", "NX"), "")
		}
		w.expectSeat("held")
	})
}

func TestDecisionsAreMendedWithNoFurtherCall(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			message := w.stampAt(far)
			w.insist(far, asStep(blindWrites["a delete"], message, 0))
			w.expectReply(home, w.seatDecision("INCR"), "1")
			w.crashFor(w.deciders()[0], second)
		})
		w.runFor(second)
		w.awaitReady()
		w.expectSeat("1")
	})
}

func TestDecisionsStayReplacedIfAMessageHasReplacedTheirSuccessor(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.expectReply(w.regions[0][0], w.seatDecision("INCR"), "1")
		w.across(func(_, far *machine) {
			w.insist(far, w.seatOp(gateway.Del, nil))
			w.runFor(ms)
			w.insist(far, asStep(blindWrites["a set"], w.stampAt(far), 0))
		})
		w.runFor(300 * ms)
		for counts := true; counts; { // until the home shows the text
			counts = keycmd.Reply(w.insist(w.regions[0][0], w.seatDecision("INCR")).Results[0].Value).Failure() == nil
		}
		w.expectSeat("blind")
	})
}

func TestDecisionsTakeOnAChangeOfTTLThatTheyMissed(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.insist(w.regions[0][0], w.seatOp(gateway.Set, []byte("5")))
		w.across(func(home, far *machine) {
			w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 2 * second})
			w.expectReply(home, w.seatDecision("INCR"), "6")
		})
		w.expectSeat("6")
		w.runFor(second)
		w.expectSeat("")
	})
}

func TestDecisionsKeepADeadlineOfTheirOwn(t *testing.T) {
	for name, words := range map[string][]string{"another": {"SET", "held", "XX", "EX", "100"}, "none": {"SET", "held", "XX"}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				w.insist(w.regions[0][0], w.seatOp(gateway.Set, []byte("free")))
				w.across(func(home, far *machine) {
					w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 500 * ms})
					w.expectReply(home, w.seatDecision(words...), "OK")
				})
				w.expectSeat("held")
			})
		})
	}
}

func TestDecisionsOutlastAMessageAndTheFillThatFollowsIt(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			w.expectReply(home, sentAfter(w.seatDecision("SET", "held", "NX"), message), "OK")
			deleted := w.insist(far, asStep(blindWrites["a delete"], message, 0))
			miss := w.insist(far, sentAfter(gateway.Op{Keys: [][]byte{seat}, Load: new(wire.LoadOptions)}, deleted))
			w.insist(far, sentAfter(gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("row"), Ticket: miss.Results[0].Ticket}, miss))
		})
		w.expectSeat("held")
	})
}

func TestDecisionsThatDeleteOutlastAMessage(t *testing.T) {
	for name, adjust := range map[string]func(*plan){"in memory": asItIs, "on disk": func(p *plan) { p.tuning.TombstoneBytes = 0 }} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, adjust, func(w *world) {
				m := w.machines[0]
				w.expectReply(m, w.seatDecision("SET", "job"), "OK")
				w.runFor(10 * ms)
				message := w.stampAt(m)
				w.expectReply(m, sentAfter(w.seatDecision("GETDEL"), message), "job")
				w.runFor(3 * second)
				w.expectError(w.attempt(m, asStep(blindWrites["a set"], message, 0)), gateway.ErrStale)
			})
		})
	}
}

func TestDecisionsThatPollForAMessagesWriteGetIt(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			w.expectReply(home, sentAfter(w.seatDecision("GETDEL"), message), "")
			w.insist(far, asStep(w.seatOp(gateway.Set, []byte("answer")), message, 0))
		})
		w.expectSeat("answer")
	})
}

func TestDecisionsOutlastAWriteAtTheEndOfAPausedNodesBacklog(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		paused, late := w.outsider(), w.seatOp(gateway.Del, nil)
		late.Pauses = paused.node.Pauses()
		w.pauseFor(paused, 500*ms)
		w.runFor(200 * ms)
		w.expectReply(w.deciders()[0], w.seatDecision("INCR"), "1")
		w.runFor(second)
		late.Done = func(*gateway.Op) {}
		paused.enter()
		paused.node.Submit(&late)
		paused.leave()
		w.expectSeat("1")
	})
}

func TestDecisionsThatAmendAValueRefuseNoRetry(t *testing.T) {
	for name, calls := range map[string][2][]string{"a counter": {{"GET"}, {"INCR"}}, "a hash": {{"HSET", "a", "1"}, {"HSET", "b", "1"}}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				m := w.machines[0]
				w.insist(m, w.seatDecision(calls[0]...))
				w.runFor(10 * ms)
				retry := w.seatOp(gateway.Del, nil)
				w.runFor(300 * ms)
				w.expectReply(m, w.seatDecision(calls[1]...), "1")
				w.insist(m, retry)
				w.expectReply(m, w.seatDecision("EXISTS"), "0")
			})
		})
	}
}

func TestDecisionsThatAmendAValueOutlastAWriteFromAPause(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		m := w.deciders()[0]
		w.expectReply(m, w.seatDecision("INCR"), "1")
		w.runFor(10 * ms)
		paused := w.outsider()
		w.pauseFor(paused, 200*ms)
		await := w.begin(paused, w.seatOp(gateway.Del, nil))
		w.runFor(120 * ms)
		w.expectReply(m, w.seatDecision("INCR"), "2")
		w.expectError(await(), gateway.ErrResend)
		w.expectSeat("2")
	})
}

func TestDecisionsAfterADeadlineThatTheyMissedStay(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.insist(w.regions[0][0], w.seatOp(gateway.Set, []byte("5")))
		w.across(func(home, far *machine) {
			w.insist(far, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: 100 * ms})
			w.runFor(200 * ms)
			w.expectReply(home, w.seatDecision("INCR"), "6")
		})
		w.expectSeat("6")
	})
}

func TestDecisionsGiveWayToADeleteOfTheirOwnStep(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		for i := range 10 {
			message := w.stampAt(m)
			w.expectReply(m, asStep(w.seatDecision("SET", fmt.Sprint(i), "NX"), message, 0), "OK")
			w.insist(m, asStep(blindWrites["a delete"], message, 0))
		}
	})
}

// A peer answers a call from the receipts that it has stored. The decider never hears that they
// are committed, and is then left with a peer that must copy before it can take any entry.
func TestDecisionsThatOnlyAPeerHasAnsweredShowInPlainReads(t *testing.T) {
	direct(t, Chaos, []int{4}, func(p *plan) { p.tuning.LogBytes = 1 }, func(w *world) {
		order, outsider := w.deciders(), []*machine{w.outsider()}
		mendBehind := w.cutBetween(order[1:2], w.machines)
		w.cutBetween(outsider, order[:1])
		w.expectReply(order[0], w.seatDecision("INCR"), "1")
		w.runFor(3 * second)

		op, logged := w.seatDecision("INCR"), len(w.custody.changes[string(seat)])
		again := op
		again.Plain = true // so that it gets its report now, while the peer can still ask for one
		await := w.begin(outsider[0], again)
		w.runFor(400)
		w.pauseFor(outsider[0], 20*ms)
		w.runFor(5 * ms)
		w.begin(order[0], op)
		w.stepUntil("the result", func() bool { return len(w.custody.changes[string(seat)]) > logged })
		w.cutPipes(5*second, pipesBetween(order[2:], order[:1])...)
		w.expectError(await(), nil)
		w.cutPipes(5*second, pipesBetween(order[2:], w.machines)...)

		mendBehind()
		for range 1000 {
			read := &errand{op: gateway.Op{Keys: [][]byte{seat}, Plain: true}, judge: func(op *gateway.Op) {
				if got := op.Results[0].Value; string(got) != "2" {
					w.failf("stale: a plain read got %q", got)
				}
			}}
			w.sendErrand(read, order[0], 0, func(*gateway.Op) {})
			w.runFor(ms)
		}
	})
}

func TestDecisionsLieAboveAFillFromThePurgeLine(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(graceOf(second)), func(w *world) {
		var held *gateway.Op
		w.runFor(4 * second)
		w.across(func(home, far *machine) {
			held = w.insist(home, w.seatDecision("SET", "held", "NX"))
			miss := w.insist(far, gateway.Op{Keys: [][]byte{seat}, Load: new(wire.LoadOptions)})
			w.insist(far, gateway.Op{Kind: gateway.Fill, Keys: [][]byte{seat}, Value: []byte("row"), Ticket: miss.Results[0].Ticket})
		})
		if got := w.insist(w.regions[1][0], sentAfter(gateway.Op{Keys: [][]byte{seat}}, held)).Results[0].Value; string(got) != "held" {
			w.failf("the holder read %q", got)
		}
	})
}
