package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// newMessage returns a message that a session sends now.
func (w *world) newMessage(s *session) *message {
	*s = w.made(w.stampFor(w.machines[0], *s)).session
	return s.sent
}

// deliveryOf is a call that writes key 0, or keys 0 and 1, with a step of a message.
func (w *world) deliveryOf(kind gateway.Kind, m *message, step int, s session) *call {
	op := gateway.Op{Kind: kind}
	op.SetStep(m.stamp, step)
	s.handling = m
	return w.issueOf(op, w.machines[0], s)
}

// made makes a write that must succeed.
func (w *world) made(c *call) *call {
	w.expect(nil, w.ask(c))
	return c
}

// ledSession returns one whose token leads the clock, having written key.
func (w *world) ledSession(key int) session {
	return w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(200 * ms)}, key, w.machines[0], newSession(), nil)).session
}

// unjudged runs an Op that the oracle knows nothing of, on a key of its own unless it names others.
func (w *world) unjudged(op *gateway.Op, t token.Token) {
	m, answered := w.machines[0], false
	op.Token, op.Done = t, func(*gateway.Op) { answered = true }
	if op.Keys == nil {
		op.Keys = [][]byte{[]byte("unjudged")}
	}
	m.enter()
	m.node.Submit(op)
	m.leave()
	if !w.runUntil(w.now+second, func() bool { return answered }) {
		w.failf("never answered")
	}
}

// handler makes unjudged calls in one session.
type handler struct {
	*world
	token token.Token
}

func (h *handler) do(op *gateway.Op, want error) *gateway.Op {
	if h.unjudged(op, h.token); op.Err == nil {
		h.token = op.Token
	}
	h.expect(want, &call{m: h.machines[0], op: gateway.Op{Kind: op.Kind, Err: op.Err}})
	return op
}

// write sets a value, or deletes if that is empty.
func (h *handler) write(m token.MessageStamp, step int, value string, want error) {
	op := &gateway.Op{Kind: gateway.Del}
	if value != "" {
		op.Kind, op.Value = gateway.Set, []byte(value)
	}
	op.SetStep(m, step)
	h.do(op, want)
}

func (h *handler) reads(want string) {
	if got := h.do(&gateway.Op{ReadsThrough: true}, nil).Results[0].Value; string(got) != want {
		h.failf("a read gave %q, not %q", got, want)
	}
}

func (h *handler) fill(value string) {
	miss := h.do(&gateway.Op{Load: new(wire.LoadOptions)}, nil)
	h.do(&gateway.Op{Kind: gateway.Fill, Ticket: miss.Results[0].Ticket, Value: []byte(value)}, nil)
	h.runFor(100 * ms)
	h.reads(value)
}

func (h *handler) stamped() token.MessageStamp {
	return h.do(&gateway.Op{Kind: gateway.Stamp}, nil).Stamp
}

func handle(t *testing.T, script func(*handler)) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		script(&handler{world: w})
	})
}

func TestAReaderOfAMessagesWriteWritesAboveItsPast(t *testing.T) {
	forSetAndAtomic(t, []int{3}, func(w *world, kind gateway.Kind) {
		m, sent := w.machines[0], w.newMessage(new(newSession()))
		flag := w.made(w.deliveryOf(kind, sent, 0, w.ledSession(2)))
		w.runFor(20 * ms)
		reader := w.get(m, 0, newSession())
		w.shows(reader, flag.write.number)
		later := w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(-100 * ms)}, 2, m, reader.session, nil))
		w.shows(w.get(m, 2, later.session), later.write.number)
	})
}

func TestAMessageLosesToItsSendersNextWrite(t *testing.T) {
	for _, step := range []int{0, 1, gateway.MaxStep} {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			forSetAndAtomic(t, []int{3}, func(w *world, kind gateway.Kind) {
				m, sender := w.machines[0], w.ledSession(2)
				sent := w.newMessage(&sender)
				later := w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: w.now + w.offset}}, 0, m, sender, nil))
				w.made(w.deliveryOf(kind, sent, step, sender))
				w.runFor(200 * ms)
				w.shows(w.get(m, 0, later.session), later.write.number)
			})
		})
	}
}

func TestMessagesOfOneMomentKeepTheirOrder(t *testing.T) {
	for _, lead := range []stamp.Time{0, 200 * ms} {
		t.Run(fmt.Sprint("a lead of ", lead.Duration()), func(t *testing.T) {
			handle(t, func(h *handler) {
				h.do(&gateway.Op{Kind: gateway.Del, ID: h.idAt(lead)}, nil)
				queue := make([]token.MessageStamp, 8)
				for i := range queue {
					queue[i] = h.stamped()
				}
				for i, m := range queue {
					h.write(m, 3-i/2, fmt.Sprint(i), nil)
					h.reads(fmt.Sprint(i))
				}
				h.write(queue[0], 3, "0", gateway.ErrStale)
				h.reads("7")
			})
		})
	}
}

func TestMessagesOfOneTimeNeverLoseInSilence(t *testing.T) {
	handle(t, func(h *handler) {
		h.do(&gateway.Op{Kind: gateway.Del, ID: h.idAt(200 * ms)}, nil)
		queue, kept := make([]token.MessageStamp, 8), ""
		for i := range queue { // by forks of one session
			queue[i] = (&handler{h.world, h.token}).stamped()
		}
		for i, m := range queue {
			op := &gateway.Op{Kind: gateway.Set, Value: fmt.Append(nil, i)}
			op.SetStep(m, len(queue)-i)
			// Every other handler has seen nothing.
			if h.unjudged(op, []token.Token{{}, h.token}[i%2]); op.Err == nil {
				h.token, kept = op.Token, fmt.Sprint(i)
			} else if i == 0 || !errors.Is(op.Err, gateway.ErrStale) {
				h.failf("write %d gave %v", i, op.Err)
			}
			h.reads(kept)
		}
	})
}

func TestASecondDeleteMessageEndsTheFillAfterTheFirst(t *testing.T) {
	handle(t, func(h *handler) {
		for i, m := range []token.MessageStamp{h.stamped(), h.stamped()} {
			h.write(m, 0, "", nil)
			h.reads("")
			h.fill(fmt.Sprint(i))
		}
	})
}

func TestARedeliveryLeavesALaterFill(t *testing.T) {
	for name, deliver := range map[string]func(*handler, token.MessageStamp){
		"steps": func(h *handler, m token.MessageStamp) {
			h.write(m, 0, "repricing", nil)
			h.write(m, 1, "", nil)
		},
		"atomic": func(h *handler, m token.MessageStamp) {
			op := &gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: []byte("unjudged"), Delete: true}, {Key: []byte("tax"), Delete: true}}}
			op.SetStep(m, 0)
			h.do(op, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			handle(t, func(h *handler) {
				m := h.stamped()
				deliver(h, m)
				h.runFor(200 * ms)
				h.fill("399")
				deliver(&handler{world: h.world}, m)
				deliver(h, m)
				h.runFor(200 * ms)
				h.reads("399")
			})
		})
	}
}

func TestAStaleDeleteStillGivesItsRevision(t *testing.T) {
	handle(t, func(h *handler) {
		del := &gateway.Op{Kind: gateway.Del, Revision: 6}
		del.SetStep(h.stamped(), 0)
		h.runFor(20 * ms)
		h.do(&gateway.Op{Kind: gateway.Set, Value: []byte("old"), Revision: 5}, nil)
		h.do(del, gateway.ErrStale)
		h.runFor(100 * ms)
		h.reads("")
		if got := h.do(&gateway.Op{}, nil).Results[0].Value; string(got) != "old" {
			h.failf("the stale delete changed the value to %q", got)
		}
	})
}

func TestOnlyItsOwnKeysTombstoneOnDiskMakesAMessageStale(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.tuning.TombstoneBytes = 0 }, func(w *world) {
		w.runFor(second)
		h, m := &handler{world: w}, w.machines[0]
		sent, unstarted := h.stamped(), w.newMessage(new(newSession()))
		w.runFor(20 * ms)
		h.do(&gateway.Op{Kind: gateway.Del}, nil)
		w.runFor(5 * second)
		first := w.made(w.deliveryOf(gateway.Set, unstarted, 0, w.set(m, 2, newSession())))
		w.shows(w.get(m, 0, first.session), first.write.number)
		h.write(sent, 0, "paid", gateway.ErrStale)
	})
}

func TestAnAtomicWriteThatFailedMakesNoMessageStale(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		w.runFor(second)
		m, sent := w.machine(w.groups(0)[0][0].Holder.Node), w.newMessage(new(newSession()))
		entry := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.holds(0) })
		w.get(entry[0], 0, newSession()) // opens its links
		for _, p := range pipesBetween(w.machines, entry) {
			defer p.cut()()
		}
		w.expect(gateway.ErrTryAgain, w.ask(w.issueOf(gateway.Op{Kind: gateway.Atomic, ID: w.idAt(0)}, entry[0], newSession())))
		first := w.deliveryOf(gateway.Set, sent, 0, w.set(m, 2, newSession()))
		first.m = m
		w.shows(w.get(m, 0, w.made(first).session), first.write.number)
	})
}

func TestAMessageFromAFastClockCanBeSentAgain(t *testing.T) {
	handle(t, func(h *handler) {
		m := h.stamped()
		m.Time += second
		h.write(m, 0, "paid", gateway.ErrTryAgain)
		h.runFor(second)
		h.write(m, 0, "paid", nil)
		m.Time += hour
		h.write(m, 0, "paid", gateway.ErrBadID)
	})
}

func TestATTLCountsFromTheIDAndNotTheToken(t *testing.T) {
	handle(t, func(h *handler) {
		h.do(&gateway.Op{Kind: gateway.Set, Value: []byte("free")}, nil)
		id := h.idAt(-30 * second)
		h.do(&gateway.Op{Kind: gateway.Set, Value: []byte("held"), TTL: 5 * second, ID: id}, gateway.ErrBadID)
		for _, op := range []*gateway.Op{
			{Kind: gateway.Set, Value: []byte("held"), TTL: hour, ID: id},
			{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: []byte("unjudged"), Value: []byte("held"), TTL: hour}}, ID: id},
		} {
			h.do(op, nil)
			if got := h.do(&gateway.Op{}, nil).Results[0].Expires; got != id.Time+hour {
				h.failf("the value expires %v late", (got - id.Time - hour).Duration())
			}
		}
	})
}

func TestAnAtomicWriteIsMadeThoughOneOfItsTTLsHasEnded(t *testing.T) {
	for name, wrote := range map[string]bool{"with an old token": false, "with a new token": true} {
		t.Run(name, func(t *testing.T) {
			handle(t, func(h *handler) {
				h.do(&gateway.Op{Kind: gateway.Set, Value: []byte("free"), ID: h.idAt(-3 * second)}, nil)
				if !wrote {
					h.token = token.Token{}
				}
				record := []byte("record")
				h.do(&gateway.Op{Kind: gateway.Atomic, ID: h.idAt(-2 * second), Changes: []gateway.Change{
					{Key: []byte("unjudged"), Value: []byte("held"), TTL: second}, {Key: record, Value: record},
				}}, nil)
				h.reads("")
				if !h.do(&gateway.Op{Keys: [][]byte{record}}, nil).Results[0].Found {
					h.failf("the value without a TTL was not written")
				}
			})
		})
	}
}

func TestMessagesKeepTheirOrderThroughAQueuesHiccup(t *testing.T) {
	handle(t, func(h *handler) {
		queue := make([]token.MessageStamp, 8)
		for i := range queue {
			queue[i] = h.stamped()
			h.runFor(250 * ms)
		}
		for i, m := range queue {
			h.write(m, 0, fmt.Sprint(i), nil)
			h.reads(fmt.Sprint(i))
		}
	})
}

func TestARedeliveryIsToldFromAnotherMessage(t *testing.T) {
	for _, wait := range []stamp.Time{0, 5 * second} {
		for _, values := range [][]string{{"charging", "charged", "paid"}, {"", "paid"}, {"held", ""}} {
			t.Run(fmt.Sprint(values, " after ", wait.Duration()), func(t *testing.T) {
				handle(t, func(h *handler) {
					earlier, m := h.stamped(), h.stamped()
					for range 2 {
						for step, value := range values {
							h.write(m, step, value, nil)
						}
						h.reads(values[len(values)-1])
						h.runFor(wait)
					}
					h.write(earlier, 0, "refunded", gateway.ErrStale)
				})
			})
		}
	}
}

func TestAMessageThatItsQueueTookLateUndoesNoLaterWrite(t *testing.T) {
	handle(t, func(h *handler) {
		m := h.stamped()
		h.do(&gateway.Op{Kind: gateway.Set, Value: []byte("cancelled"), ID: h.idAt(-second)}, nil)
		h.runFor(3 * second)
		h.write(m, 0, "held", gateway.ErrStale)
		h.reads("cancelled")
	})
}

func TestAStampThatIsUsedAgainNeverLosesInSilence(t *testing.T) {
	handle(t, func(h *handler) {
		m, kept := h.stamped(), ""
		for i := range 8 {
			op := &gateway.Op{Kind: gateway.Set, Value: fmt.Append(nil, i)}
			op.SetStep(m, 0)
			if h.unjudged(op, token.Token{}); op.Err == nil {
				h.token, kept = op.Token, fmt.Sprint(i)
			} else if i == 0 || !errors.Is(op.Err, gateway.ErrStale) {
				h.failf("write %d gave %v", i, op.Err)
			}
			h.reads(kept)
		}
	})
}

func TestAMessagesIDLastsAMinute(t *testing.T) {
	handle(t, func(h *handler) {
		m := h.stamped()
		h.runFor(59 * second)
		h.write(m, 0, "held", nil)
		h.runFor(2 * second)
		h.write(m, 1, "paid", gateway.ErrBadID)
		h.write(m, 1, "", gateway.ErrBadID)
		atomic := &gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: []byte("unjudged"), Delete: true}, {Key: []byte("tax"), Delete: true}}}
		atomic.SetStep(m, 1)
		h.do(atomic, gateway.ErrBadID)
		h.reads("held")
	})
}
