package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stories of the writes that a result overrules, and of those that are asked for again.

func TestDecisionsOutlastADeleteThatCommitsAfterACut(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		order := w.deciders()
		w.part(order[2:], order[:2], 600*ms)
		w.expectError(w.attempt(order[2], w.seatOp(gateway.Del, nil)), gateway.ErrTryAgain)
		held := w.insist(order[0], w.seatDecision("SET", "held", "NX"))
		w.expectHeldThroughout(held, order[:2])
	})
}

// expectHeldThroughout has a hold's session read it at some nodes for a second, while others try to take it.
func (w *world) expectHeldThroughout(held *gateway.Op, at []*machine) {
	for end, i := w.now+second, 0; w.now < end; i++ {
		read := sentAfter(gateway.Op{Keys: [][]byte{seat}, Plain: i%2 == 0}, held)
		if got := w.insist(at[i%len(at)], read).Results[0].Value; string(got) != "held" {
			w.failf("the holder read %q", got)
		}
		if w.runFor(ms); i%64 == 63 {
			w.expectReply(at[0], w.seatDecision("SET", "again", "NX"), "")
		}
	}
	w.expectSeat("held")
}

func TestDecisionsOutlastAnEarlierDeleteFromAnotherRegion(t *testing.T) {
	for name, region := range map[string]int{"at home": 0, "afar": 1} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				var held *gateway.Op
				w.across(func(home, far *machine) {
					w.insist(far, w.seatOp(gateway.Del, nil))
					held = w.insist(home, w.seatDecision("SET", "held", "NX"))
				})
				w.expectHeldThroughout(held, w.regions[region])
			})
		})
	}
}

func TestDecisionsGiveWayToALaterDeleteWithAnEarlierID(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		w.across(func(home, far *machine) {
			del := w.seatOp(gateway.Del, nil)
			w.runFor(10 * ms)
			w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
			w.runFor(10 * ms)
			w.insist(far, del)
		})
		w.expectSeat("")
	})
}

func TestDecisionsShowToTheirHolderWhereAMessageHasCrossed(t *testing.T) {
	forBlindWrites(t, []int{3, 3}, crossing(asItIs), func(w *world, write gateway.Op) {
		home, far := w.regions[0][0], w.regions[1][0]
		message := w.stampAt(home)
		held := w.insist(home, sentAfter(w.seatDecision("SET", "held", "NX"), message))
		w.insist(far, asStep(write, message, 0))
		w.expectHeldThroughout(held, w.regions[1])
	})
}

func TestDecisionsOutlastSeveralMessagesThatCrossThem(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		var held *gateway.Op
		w.across(func(home, far *machine) {
			message := w.stampAt(home)
			held = w.insist(home, sentAfter(w.seatDecision("SET", "held", "NX"), message))
			for step := range 3 {
				w.insist(far, asStep(blindWrites["a set"], message, step))
			}
		})
		w.expectHeldThroughout(held, w.regions[1])
	})
}

func TestDecisionsOutlastAMessageThoughTheirHomeCrashesAsItArrives(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home := w.regions[0]
		w.across(func(_, far *machine) {
			message := w.stampAt(far)
			w.insist(far, asStep(blindWrites["a set"], message, 0))
			w.runFor(10 * ms)
			w.expectReply(home[0], w.seatDecision("SET", "held", "NX"), "OK")
		})
		logged := len(w.custody.changes[string(seat)])
		w.stepUntil("the message", func() bool { return home[0].node.Status().Replicas[0].Watermark[1] > w.now+w.offset-100*ms })
		if len(w.custody.changes[string(seat)]) > logged {
			w.failf("it was mended too soon")
		}
		for _, m := range home {
			w.crashFor(m, 10*ms)
		}
		w.awaitReady()
		w.expectSeat("held")
	})
}

func TestDecisionsShowToTheirHolderBesideAMessageThatIsNotYetApplied(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		home, far := w.regions[0][0], w.regions[1]
		message := w.stampAt(home)
		held := w.insist(home, sentAfter(w.seatDecision("SET", "held", "NX"), message))
		write, acknowledged := asStep(blindWrites["an atomic write"], message, 0), false
		write.Done = func(op *gateway.Op) {
			acknowledged = op.Err == nil
			w.cutPipes(300*ms, pipesBetween(far[:1], w.machines)...)
		}
		far[0].submit(&write)
		w.stepUntil("the write", func() bool { return acknowledged })
		w.expectHeldThroughout(held, far[1:])
	})
}

func TestDecisionsThatFindWhatTheyAddOutlastAMessage(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SADD", "ada"), "1")
		w.runFor(10 * ms)
		message := w.stampAt(m)
		w.expectReply(m, sentAfter(w.seatDecision("SADD", "ada"), message), "0")
		w.attempt(m, asStep(blindWrites["a delete"], message, 0))
		w.expectReply(m, w.seatDecision("SCARD"), "1")
	})
}

func TestDecisionsThatDeleteAnAbsentKeyOutlastAMessage(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		message := w.stampAt(m)
		w.expectReply(m, sentAfter(w.seatDecision("DEL"), message), "0")
		w.attempt(m, asStep(blindWrites["a set"], message, 0))
		w.expectSeat("")
	})
}

func TestDecisionsOutlastEachCopyOfAWriteThatTheNetworkDelayed(t *testing.T) {
	forBlindWrites(t, []int{3}, asItIs, func(w *world, write gateway.Op) {
		write.ID = w.seatOp(gateway.Set, nil).ID
		w.runFor(second)
		w.expectReply(w.machines[0], w.seatDecision("INCR"), "1")
		for _, m := range w.machines {
			for range 2 { // connections
				write.Line = new(gateway.Line)
				w.attempt(m, write)
			}
		}
		w.expectSeat("1")
	})
}

func TestDecisionsOutlastAWriteInAPausedReplica(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		order, outsider := w.deciders(), w.outsider()
		w.expectReply(order[0], w.seatDecision("INCR"), "1")
		w.runFor(10 * ms)
		w.part([]*machine{outsider}, order[:2], 2*second)
		w.pauseFor(order[2], 600*ms)
		w.expectError(w.attempt(outsider, w.seatOp(gateway.Del, nil)), gateway.ErrTryAgain)
		w.expectReply(order[0], w.seatDecision("INCR"), "2")
		w.runFor(2 * second)
		w.expectSeat("2")
	})
}

func TestDecisionsOnABusyLockRefuseNoResend(t *testing.T) {
	forBlindWrites(t, []int{3}, asItIs, func(w *world, write gateway.Op) {
		m := w.machines[0]
		write.ID = w.seatOp(gateway.Set, nil).ID
		for _, want := range []error{gateway.ErrTryAgain, nil} {
			w.runFor(300 * ms)
			w.insist(m, w.seatDecision("GETDEL"))
			w.expectReply(m, w.seatDecision("SET", "held", "NX"), "OK")
			w.expectError(w.attempt(m, write), want)
		}
		w.expectSeat(map[bool]string{true: "", false: "blind"}[write.Kind == gateway.Del])
	})
}

func TestDecisionsFromAPausedNodeUndoNoLaterWrite(t *testing.T) {
	for name, later := range map[string]func(*world) gateway.Op{
		"a set":      func(w *world) gateway.Op { return w.seatOp(gateway.Set, []byte("later")) },
		"a decision": func(w *world) gateway.Op { return w.seatDecision("GETSET", "later") },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				paused, given := w.outsider(), w.seatDecision("GETSET", "given up")
				w.pauseFor(paused, 300*ms)
				await := w.begin(paused, given)
				w.runFor(20 * ms)
				w.insist(w.deciders()[0], later(w))
				w.expectError(await(), gateway.ErrTryAgain)
				w.expectSeat("later")
				w.expectReply(paused, given, "later")
			})
		})
	}
}

// The write is logged in the last moments of its ID, and commits only after a decision. Its node waits for
// long, as a busy one does. An atomic write's marks have committed in time.
func TestDecisionsBeatNoWriteThatIsAcknowledgedAsItsIDLapses(t *testing.T) {
	patient := func(p *plan) { p.tuning.Grace, p.tuning.WriteWait = 2*second, second }
	forBlindWrites(t, []int{3}, patient, func(w *world, write gateway.Op) {
		order := w.deciders()
		w.insist(order[0], w.seatOp(gateway.Set, []byte("5")))
		w.runFor(10 * ms)
		write.ID = w.seatOp(gateway.Set, nil).ID
		w.runFor(1970 * ms)
		await := w.begin(order[2], write)
		w.stepUntil("its value in a journal", func() bool {
			return slices.ContainsFunc(w.custody.changes[string(seat)], func(ch change) bool { return ch.written.Time == write.ID.Time })
		})
		w.cutPipes(300*ms, pipesBetween(order[2:], order[:2])...)
		w.runFor(270 * ms)
		w.expectReply(order[0], w.seatDecision("INCR"), "6")
		if acknowledged := await().Err == nil; acknowledged || write.Kind == gateway.Atomic {
			w.expectSeat(map[bool]string{true: "", false: "blind"}[write.Kind == gateway.Del])
		}
	})
}

func TestDecisionsAreNotFoughtOverWhileTheirHomeAwaitsARelease(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		old, heir := w.regions[0], w.regions[1]
		w.runFor(100 * ms)
		w.cutPipes(2*second, pipesBetween(heir, old)...)
		w.insist(heir[0], w.seatOp(gateway.Del, nil))
		w.runFor(10 * ms)
		w.expectReply(old[0], w.seatDecision("SET", "held", "NX"), "OK")
		w.runFor(200 * ms)
		w.cutPipes(2*second, pipesBetween(old, heir)...)
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Region: 1})
		w.runFor(second)
		if n := len(w.custody.changes[string(decider.ProposalKeys[1])]); n > 0 {
			w.failf("needless claims: the heir has journalled %d proposals", n)
		}
		w.runFor(second)
		w.expectSeat("held")
	})
}

func TestDecisionsOutlastMoreDeletesThanStayInMemory(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(func(p *plan) { p.tuning.TombstoneBytes = 0 }), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		forAll := func(m *machine, op func() gateway.Op, judge func(*gateway.Op)) {
			open := 0
			for i := range 3000 {
				call := op()
				call.Keys, call.Done = numberedKey(i), func(done *gateway.Op) { judge(done); open-- }
				open++
				if m.submit(&call); i%500 == 499 {
					w.stepUntil("answers", func() bool { return open == 0 })
				}
			}
		}
		succeeds := func(op *gateway.Op) { w.expectError(op, nil) }
		w.runFor(100 * ms)
		w.part(w.regions[0], w.regions[1], 2*second)
		forAll(far, func() gateway.Op { return w.seatOp(gateway.Del, nil) }, succeeds)
		w.runFor(10 * ms)
		forAll(home, func() gateway.Op { return w.seatDecision("SET", "held", "NX") }, succeeds)
		w.runFor(5 * second)
		forAll(far, func() gateway.Op { return gateway.Op{} }, func(op *gateway.Op) {
			if !op.Results[0].Found {
				w.failf("wrong value: %s has none", op.Keys[0])
			}
		})
	})
}

func TestDecisionsOutlastAnEarlierDeleteWhoseIDLeadsTheClock(t *testing.T) {
	atomic := gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: seat, Delete: true}, {Key: []byte("other"), Delete: true}}}
	for name, story := range map[string]struct {
		del  gateway.Op
		then func(w *world, held *gateway.Op)
	}{
		"it is kept":       {blindWrites["a delete"], func(w *world, held *gateway.Op) { w.expectHeldThroughout(held, w.machines) }},
		"an atomic delete": {atomic, func(w *world, _ *gateway.Op) { w.expectSeat("held") }},
		"its holder deletes it": {blindWrites["a delete"], func(w *world, held *gateway.Op) {
			w.runFor(120 * ms)
			w.insist(w.regions[0][0], sentAfter(w.seatOp(gateway.Del, nil), held))
			w.expectSeat("")
		}},
		"its holder's message replaces it": {blindWrites["a delete"], func(w *world, held *gateway.Op) {
			message := w.insist(w.regions[0][0], sentAfter(gateway.Op{Kind: gateway.Stamp}, held))
			w.insist(w.regions[1][0], asStep(blindWrites["a set"], message, 0))
			w.expectSeat("blind")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, homed(func(p *plan) { p.wan[0][1], p.wan[1][0] = 30*ms, 30*ms }), func(w *world) {
				del := story.del
				del.ID = w.seatOp(gateway.Del, nil).ID
				del.ID.Time += 200 * ms
				w.highest = del.ID.Time
				w.insist(w.regions[1][0], del)
				w.runFor(5 * ms)
				story.then(w, w.insist(w.regions[0][0], w.seatDecision("SET", "held", "NX")))
			})
		})
	}
}

func TestDecisionsFromAfarAreAnsweredThoughTheCallersGroupIsDown(t *testing.T) {
	direct(t, Chaos, []int{3, 6}, homed(func(p *plan) { p.shards = 2 }), func(w *world) {
		w.runFor(100 * ms)
		op := w.seatDecision("INCR")
		for i := 0; keyspace.ShardOf(op.Keys[0], w.shards) != 1; i++ {
			op.Keys = numberedKey(i)
		}
		for _, replica := range w.groups(1)[1][1:] {
			w.crashFor(w.machine(replica.Holder.Node), 4*second)
		}
		w.runFor(2 * second)
		w.expectReply(w.machine(w.groups(1)[0][0].Holder.Node), op, "1")
		w.awaitReady()
	})
}

func TestADecisionThatTheNetworkDelayedLeavesALaterOne(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, delayed := w.machines[0], w.seatDecision("GETSET", "given up")
		w.runFor(second)
		w.expectReply(m, w.seatDecision("GETSET", "later"), "")
		w.expectError(w.attempt(m, delayed), gateway.ErrResend)
		w.expectSeat("later")
		w.expectReply(m, delayed, "later")
	})
}

func TestDecisionsThatAreAllLateAlikeAreNotAskedForAgain(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		var queued []gateway.Op
		for range 30 {
			queued = append(queued, w.seatDecision("GETSET", "next"))
			w.runFor(20 * ms)
		}
		for i := range queued {
			w.expectError(w.attempt(w.machines[i%3], queued[i^1]), nil) // and a little out of turn
			w.runFor(20 * ms)
		}
	})
}

func TestDecisionsOutlastTheDeleteOfAMessageWhoseStampLeadsTheClock(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(func(p *plan) { p.wan[0][1], p.wan[1][0] = 30*ms, 30*ms }), func(w *world) {
		far, fast := w.regions[1][0], w.seatOp(gateway.Set, []byte("fast"))
		fast.Keys, fast.ID.Time = numberedKey(0), fast.ID.Time+150*ms
		w.highest = fast.ID.Time + ms
		message := w.insist(far, sentAfter(gateway.Op{Kind: gateway.Stamp}, w.insist(far, fast)))
		w.insist(far, asStep(blindWrites["a delete"], message, 0))
		w.runFor(5 * ms)
		w.expectReply(w.regions[0][0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestADecisionThatWasGivenUpAtOnceLeavesALaterOne(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m, delayed := w.machines[0], w.seatDecision("GETSET", "given up")
		w.runFor(20 * ms)
		w.expectReply(m, w.seatDecision("GETSET", "later"), "")
		w.runFor(second)
		w.attempt(m, delayed)
		w.expectSeat("later")
	})
}

func TestADeleteThatLeadsByUnderAHeartbeatLeavesALaterHold(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(func(p *plan) { p.lan = 100 }), func(w *world) {
		w.runFor(second)
		del := w.seatOp(gateway.Del, nil)
		del.ID.Time += 3 * ms
		w.insist(w.regions[1][0], del)
		w.expectReply(w.regions[0][0], w.seatDecision("SET", "held", "NX"), "OK")
		w.expectSeat("held")
	})
}

func TestAHolderReadsItsHoldBesideAnAtomicDeleteThatIsNotYetApplied(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		far, write := w.regions[1], gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: seat, Delete: true}, {Key: []byte("other"), Delete: true}}}
		var held *gateway.Op
		w.across(func(home, _ *machine) {
			acknowledged := false
			write.Done = func(op *gateway.Op) {
				acknowledged = op.Err == nil
				w.cutPipes(second, pipesBetween(far[:1], w.machines)...)
			}
			far[0].submit(&write)
			w.stepUntil("the write", func() bool { return acknowledged })
			held = w.insist(home, w.seatDecision("SET", "held", "NX"))
		})
		w.expectHeldThroughout(held, far[1:])
	})
}

// Until the message arrives, the home is as it would be had none been sent. So it must show the set.
func TestASetReplacesAHoldBeforeALaterMessageArrives(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(func(p *plan) { p.wan[0][1], p.wan[1][0] = 100*ms, 100*ms }), func(w *world) {
		home, far := w.regions[0][0], w.regions[1][0]
		w.runFor(second)
		w.insist(far, w.seatOp(gateway.Set, []byte("set")))
		w.runFor(40 * ms)
		w.insist(far, asStep(blindWrites["a delete"], w.stampAt(far), 0))
		w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
		w.stepUntil("the set", func() bool {
			return string(w.insist(home, gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Value) == "set"
		})
	})
}

func TestDecisionsThatDeleteOutlastADeleteAndAMessageThatCrossThem(t *testing.T) {
	for name, gap := range map[string]stamp.Time{"together": 0, "apart": 2 * second} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
				home, far := w.regions[0][0], w.regions[1][0]
				w.runFor(100 * ms)
				w.part(w.regions[0], w.regions[1], 400*ms)
				w.insist(far, w.seatOp(gateway.Del, nil))
				w.runFor(10 * ms)
				message := w.stampAt(far)
				w.runFor(10 * ms)
				w.expectReply(home, w.seatDecision("SET", "held", "NX"), "OK")
				w.expectReply(home, w.seatDecision("GETDEL"), "held")
				w.expectReply(home, w.seatDecision("GETDEL"), "")
				w.runFor(gap)
				w.attempt(far, asStep(blindWrites["a set"], message, 0))
				w.expectSeat("")
			})
		})
	}
}

func TestDecisionsOfAMessageGiveWayToItsOwnLaterDelete(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, crossing(asItIs), func(w *world) {
		far := w.regions[1][0]
		message := w.stampAt(far)
		w.runFor(10 * ms)
		held := w.insist(far, asStep(w.seatDecision("SET", "held", "NX"), message, 0))
		w.insist(far, sentAfter(asStep(blindWrites["a delete"], message, 1), held))
		w.expectSeat("")
	})
}
