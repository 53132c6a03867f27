package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func longValue(n int) string { return fmt.Sprint(n, strings.Repeat("v", 100_000)) }

func TestReceiptsOfOneValueShareItsReply(t *testing.T) {
	direct(t, Chaos, []int{3}, littleMemory, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		for range 300 {
			w.expectReply(m, w.seatDecision("SET", "other", "NX", "GET"), longValue(0))
			w.insist(m, gateway.Op{Kind: gateway.Expire, Keys: [][]byte{seat}, Plain: true, TTL: 100 * second})
			w.runFor(5 * ms)
		}
		w.runFor(second)
		if used := m.node.Status().MemoryBytes; used > w.memory/4 {
			w.failf("one value and its receipts take %d bytes", used)
		}
	})
}

func TestAReceiptThatSharesAReplyGivesItForAsLongAsItsIDIsGood(t *testing.T) {
	const grace = 8 * second
	direct(t, Chaos, []int{3, 3}, homed(graceOf(grace)), func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		w.expectReply(m, w.seatDecision("GETEX"), longValue(0))
		w.runFor(grace/2 - 100*ms)
		last := w.seatDecision("GETSET", "short")
		w.expectReply(m, last, longValue(0))
		asked := w.now
		w.crashFor(m, 100*ms)
		w.expectReply(w.machines[1], last, longValue(0))
		w.changeHomes(topology.HomeChange{Do: topology.SetHome, Prefix: "seat", Region: 1})
		w.runFor(asked + grace - 200*ms - w.now)
		w.expectReply(w.regions[1][0], last, longValue(0))
	})
}

func TestLongRepliesLeaveRoomForOtherCallers(t *testing.T) {
	const grace stamp.Time = 8 * second
	direct(t, Chaos, []int{3}, func(p *plan) { littleMemory(p); p.tuning.Grace = grace }, func(w *world) {
		m, made := w.machines[0], 0
		w.squeezed = true
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		for ; ; made++ {
			err := w.attempt(m, w.seatDecision("GETSET", longValue(made+1))).Err
			if errors.Is(err, gateway.ErrBusy) {
				break
			} else if err != nil {
				w.failf("call %d got %v", made, err)
			}
			w.runFor(5 * ms)
		}
		if made < 100 {
			w.failf("only %d long replies were kept", made)
		}
		w.squeezed = false
		w.set(m, 0, newSession())
		w.expectReply(m, w.seatDecision("DELIFEQ", longValue(made)), "1")
		w.expectReply(m, w.seatDecision("SET", longValue(0)), "OK")
		w.runFor(2 * grace)
		w.expectReply(m, w.seatDecision("GETDEL"), longValue(0))
	})
}

func page(n int) [][]byte { return [][]byte{fmt.Append(nil, "page:", n)} }

// noise returns a value that no other equals, and that does not compress.
func noise(n int) string {
	value := make([]byte, 200_000)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(value) // it never fails
	return string(value)
}

func (w *world) pageDecision(n int, words ...string) gateway.Op {
	op := w.seatDecision(words...)
	op.Keys = page(n)
	return op
}

func unnamed(op gateway.Op) gateway.Op {
	op.ID, op.Plain = stamp.Version{}, true
	return op
}

// fillWithPages decides values until they take 80% of the memory, and returns how many.
func (w *world) fillWithPages(m *machine) (pages int) {
	for w.squeezed = true; pages < int(w.memory*82/100)/len(noise(0)); pages++ {
		if err := w.attempt(m, w.pageDecision(pages, "SET", noise(pages))).Err; errors.Is(err, gateway.ErrOOM) {
			break
		} else if err != nil {
			w.failf("page %d got %v", pages, err)
		}
		w.runFor(20 * ms)
	}
	w.squeezed = false
	return pages
}

func (w *world) expectPage(m *machine, op gateway.Op, n int) {
	w.squeezed = true
	if answer := w.attempt(m, op); answer.Err != nil {
		w.failf("page %d was refused: %v", n, answer.Err)
	} else if string(keycmd.Reply(answer.Results[0].Value).Value().Text) != noise(n) {
		w.failf("page %d got another reply", n)
	}
	w.watchMemory(20*ms, func() {})
	if spilled := m.node.Status().SpilledBytes; spilled > w.memory/10 {
		w.failf("%d bytes wait on disk", spilled)
	}
}

func TestAFullShardRenewsAndDeletesValuesWithLongReplies(t *testing.T) {
	for _, evict := range []bool{false, true} {
		t.Run(fmt.Sprint("evict ", evict), func(t *testing.T) {
			t.Parallel()
			err := playStory(1, Chaos, []int{3}, func(p *plan) { littleMemory(p); p.evict = evict }, func(w *world) {
				m := w.machines[0]
				pages := w.fillWithPages(m)
				for n := range pages {
					w.expectPage(m, unnamed(w.pageDecision(n, "GETEX", "EX", "1000")), n)
				}
				for n := range pages {
					op := w.pageDecision(n, "GETDEL")
					w.expectPage(m, op, n)
					w.expectPage(w.machines[1], op, n)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAReplyThatWasCompressedOrLeftOutIsNeverMistaken(t *testing.T) {
	direct(t, Chaos, []int{3}, littleMemory, func(w *world) {
		order := w.deciders()
		first, m, text := order[0], order[2], fmt.Sprintf("%x", noise(0)[:5000])
		w.expectReply(m, w.seatDecision("SET", text), "OK")
		w.expectReply(m, w.pageDecision(0, "SET", noise(0)), "OK")
		made := 0
		for ; made < 60; made++ {
			w.expectPage(m, w.pageDecision(0, "GETSET", noise(made+1)), made)
		}
		packed, shared := w.seatDecision("GETDEL"), w.seatDecision("GETDEL")
		w.expectReply(m, packed, text)
		w.expectReply(m, w.seatDecision("SET", text), "OK")
		for _, op := range []gateway.Op{shared, packed, shared} {
			w.expectReply(m, op, text)
		}
		w.after(stamp.Time(w.IntN(1500)), func() { w.pauseFor(first, 40*ms) })
		answer := w.attempt(m, unnamed(w.pageDecision(0, "GETSET", "short")))
		if answer.Err == nil && string(keycmd.Reply(answer.Results[0].Value).Value().Text) != noise(made) || answer.Err != nil && !answer.MayHaveWritten() {
			w.failf("the plain call got %v, and %d results", answer.Err, len(answer.Results))
		}
	})
}

// A resend must get the value even if a SET has replaced it. So the receipt needs a copy, for which a full shard has no room.
func TestAFullShardRenewsEveryValueForCallsWithAnID(t *testing.T) {
	expectFailure(t, "a long reply on a full shard", "was refused: BUSY", Chaos, []int{3}, littleMemory, func(w *world) {
		m := w.machines[0]
		for n := range w.fillWithPages(m) {
			w.expectPage(m, w.pageDecision(n, "GETEX", "EX", "1000"), n)
		}
	})
}

func TestAFullShardAnswersADeleteThatFindsNothing(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.seatDecision("SET", "ann"), "OK")
		for _, m := range w.machines {
			m.arenas[0].Charge(memoryLimit)
			defer m.arenas[0].Charge(-memoryLimit)
		}
		w.runFor(200 * ms)
		w.squeezed = true
		if err := w.attempt(m, w.seatDecision("SET", "bob", "NX")).Err; !errors.Is(err, gateway.ErrOOM) {
			w.failf("a set got %v", err)
		}
		w.squeezed = false
		for _, want := range []string{"1", "0"} {
			w.expectReply(m, w.seatDecision("DELIFEQ", "bob"), "0")
			w.expectReply(m, w.seatDecision("DELIFEQ", "ann"), want)
		}
		w.expectReply(m, w.seatDecision("LPOP"), "")
	})
}

func TestAHotCounterLeavesRoomForOtherWrites(t *testing.T) {
	err := playStory(1, Chaos, []int{3}, func(p *plan) { p.memory = 16 << 20 }, func(w *world) {
		m := w.machines[0]
		w.expectReply(m, w.pageDecision(0, "SET", "ann"), "OK")
		var refusal error
		for calls := 0; refusal == nil && calls < 400_000; w.runFor(2 * ms) {
			m.enter()
			for range 200 {
				op := w.seatDecision("INCR")
				op.Done = func(op *gateway.Op) {
					if errors.Is(op.Err, gateway.ErrOOM) || errors.Is(op.Err, gateway.ErrLongReply) {
						refusal = op.Err
					}
				}
				m.node.Submit(&op)
				calls++
			}
			m.leave()
		}
		if !errors.Is(refusal, gateway.ErrBusy) {
			w.failf("the counter got %v", refusal)
		}
		w.runFor(100 * ms)
		w.set(m, 0, newSession())
		w.expectReply(m, w.pageDecision(0, "DELIFEQ", "ann"), "1")
	})
	if err != nil {
		t.Error(err)
	}
}

// Neither the pops of a queue nor plain deletes are refused, and the replies that they leave keep no write out.
func TestWhatWasPoppedLeavesRoomForOtherWrites(t *testing.T) {
	for _, evict := range []bool{false, true} {
		for _, queue := range []bool{false, true} {
			t.Run(fmt.Sprint("evict ", evict, " queue ", queue), func(t *testing.T) {
				t.Parallel()
				err := playStory(1, Chaos, []int{3}, func(p *plan) { p.memory, p.evict = 32<<20, evict }, func(w *world) {
					m := w.machines[0]
					for n := range 160 {
						put, take := w.pageDecision(0, "RPUSH", noise(n)), w.pageDecision(0, "LPOP")
						if !queue {
							put = gateway.Op{Kind: gateway.Set, Keys: page(n), Value: []byte(noise(n)), Plain: true}
							take = unnamed(w.pageDecision(n, "GETDEL"))
						}
						w.squeezed = true
						if err := w.attempt(m, put).Err; queue && errors.Is(err, gateway.ErrLongReply) {
							break
						} else if err != nil {
							w.failf("job %d got %v", n, err)
						}
						w.expectPage(m, take, n)
					}
					w.squeezed = false
					w.set(m, 0, newSession())
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}
