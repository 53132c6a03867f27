package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// together submits reads of the seat in one flush. An Op has ended once its Done is nil.
func (m *machine) together(reads ...gateway.Op) (ops []*gateway.Op) {
	m.enter()
	for _, op := range reads {
		if op.Done = func(op *gateway.Op) { op.Done = nil }; op.Keys == nil {
			op.Keys = [][]byte{seat}
		}
		ops = append(ops, &op)
		m.node.Submit(&op)
	}
	m.node.Flush()
	m.leave()
	return ops
}

func (w *world) awaitAll(ops []*gateway.Op) {
	w.stepUntil("the reads", func() bool { return !slices.ContainsFunc(ops, func(op *gateway.Op) bool { return op.Done != nil }) })
}

func (w *world) expectAll(ops []*gateway.Op, want string) {
	w.awaitAll(ops)
	for i, op := range ops {
		if op.Err != nil || string(op.Results[0].Value) != want {
			w.failf("wrong: read %d of %d gave %+v, %v, and not %q", i, len(ops), op.Results, op.Err, want)
		}
	}
}

// watchAsks lists the reads of the seat that a machine sends from now on, by whom they go to.
func (w *world) watchAsks(m *machine) *[]*machine {
	asked := new([]*machine)
	w.tap = func(p *pipe, batch []byte) {
		note := func(_ keyspace.Shard, message wire.Message) {
			if req, ok := message.(*wire.Request); ok && req.Verb != wire.Write && bytes.Equal(req.Keys[0], seat) {
				*asked = append(*asked, p.to)
			}
		}
		for reader := new(wire.Reader); p.from == m && len(batch) > 0; {
			shard, message, rest, _ := reader.Next(batch)
			if frame, ok := message.(*wire.Usual); ok {
				usual.Spell(frame, note)
			} else {
				note(shard, message)
			}
			batch = rest
		}
	}
	return asked
}

// seatEntry returns a node with no replica, and the replica that it asks for a seat that is "free".
func (w *world) seatEntry() (entry, first *machine) {
	entry = w.outsider()
	w.setSeat(entry, "free", 0)
	w.runFor(2 * second)
	asked := w.watchAsks(entry)
	w.expectAll(entry.together(gateway.Op{}), "free")
	return entry, (*asked)[0]
}

func (w *world) setSeat(m *machine, value string, ttl stamp.Time) token.Token {
	op := w.seatOp(gateway.Set, []byte(value))
	op.TTL = ttl
	return w.insist(m, op).Token
}

func crowdOf(n int, op gateway.Op) []gateway.Op { return slices.Repeat([]gateway.Op{op}, n) }

func TestUsualReadsOfAHotKeyCostFewAsksHoweverSlowItsReplicas(t *testing.T) {
	for name, op := range map[string]gateway.Op{
		"WP.GET": {}, "GET": {Plain: true}, "WP.MGET": {Keys: [][]byte{seat, []byte("other")}}, "WP.EACH": {Each: true, Keys: [][]byte{seat, []byte("other")}},
		"MGET": {Plain: true, Keys: [][]byte{seat, []byte("other")}}, "WP.LOAD": {ReadsThrough: true, Load: &wire.LoadOptions{Loader: 7}},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				entry, _ := w.seatEntry()
				for _, p := range entry.links() {
					p.back.lag = 20 * ms
				}
				for range 100 { // until it knows that they are all slow
					w.awaitAll(entry.together(op))
				}
				asked := w.watchAsks(entry)
				var ops []*gateway.Op
				for range 1000 {
					ops = append(ops, entry.together(crowdOf(20, op)...)...)
					w.runFor(40)
				}
				if w.expectAll(ops, "free"); len(*asked) > len(ops)/10 {
					w.failf("flood: %d reads made %d asks", len(ops), len(*asked))
				}
			})
		})
	}
}

func TestUsualReadsThatArePlainJoinNoAskThatHasLeft(t *testing.T) {
	direct(t, Chaos, []int{4}, func(p *plan) { p.lan = 100 }, func(w *world) {
		entry, first := w.seatEntry()
		first.pipeTo(entry.id).lag = 1500 // which is too little for a hedge
		early := entry.together(crowdOf(3, gateway.Op{Plain: true})...)
		w.runFor(500)
		w.setSeat(first, "taken", 0)
		if early[2].Done == nil {
			w.failf("too soon: the first crowd has its answer")
		}
		w.expectAll(entry.together(crowdOf(3, gateway.Op{Plain: true})...), "taken")
		w.expectAll(early, "free")
	})
}

func TestUsualReadsThatShareAnAskEachGetTheirOwnPast(t *testing.T) {
	for name, keys := range map[string][][]byte{"reads": nil, "snapshots": {seat, []byte("other")}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				entry, _ := w.seatEntry()
				older, newer := w.setSeat(entry, "held", 0), w.setSeat(entry, "taken", 0)
				reads := slices.Concat(crowdOf(3, gateway.Op{Keys: keys}), crowdOf(2, gateway.Op{Keys: keys, Token: older}), crowdOf(2, gateway.Op{Keys: keys, Token: newer}))
				w.expectAll(entry.together(reads...)[5:], "taken")
			})
		})
	}
}

// The seat expires while a crowd gathers.
func TestUsualReadsThatShareASnapshotEachJudgeItsDeadline(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		entry, _ := w.seatEntry()
		w.setSeat(entry, "held", 200*ms)
		w.runFor(100 * ms)
		snapshot := gateway.Op{Keys: [][]byte{seat, []byte("other")}}
		found := entry.together(snapshot)
		w.expectAll(found, "held")
		expires := found[0].Results[0].Expires
		for entry.enter(); entry.clock() < expires-200; entry.enter() {
			entry.leave()
			w.runFor(20)
		}
		entry.gathersUntil, entry.flushDue = stamp.Never, true // so that all go in one frame
		var ops []*gateway.Op
		for entry.leave(); len(ops) < 8; w.runFor(20) {
			op := snapshot
			op.Done = func(op *gateway.Op) { op.Done = nil }
			if entry.submit(&op); entry.clock() >= expires {
				ops = append(ops, &op)
			}
		}
		entry.gathersUntil, entry.flushDue = 0, false
		entry.together()
		w.expectAll(ops, "")
	})
}

func TestUsualReadsThatLoadAMissingKeyGetOneLease(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		var loads []gateway.Op
		for loader := range uint64(5) {
			loads = append(loads, gateway.Op{ReadsThrough: true, Load: &wire.LoadOptions{Loader: 1 + loader}})
		}
		entry := w.outsider()
		ops := entry.together(slices.Concat(crowdOf(2, gateway.Op{ReadsThrough: true}), loads)...)[2:]
		w.expectAll(ops, "")
		if ops = slices.DeleteFunc(ops, func(op *gateway.Op) bool { return op.Results[0].Ticket.Miss == nil }); len(ops) != 1 {
			w.failf("wrong count: %d loads got a ticket", len(ops))
		}
	})
}

func TestUsualReadsLeaveASilentReplicaAsSoonAsOthersDo(t *testing.T) {
	t.Parallel()
	for _, readers := range []int{1, 5} {
		var took [2]stamp.Time
		for i, switches := range []nodeview.Switch{0, nodeview.LongPath} {
			err := playStory(1, Chaos, []int{4}, func(p *plan) { p.tuning.Switches = switches }, func(w *world) {
				entry, first := w.seatEntry()
				w.pauseFor(first, 200*ms)
				asked, began := w.watchAsks(entry), w.now
				ops := entry.together(crowdOf(readers, gateway.Op{})...)
				w.stepUntil("a hedge", func() bool { return slices.ContainsFunc(*asked, func(m *machine) bool { return m != first }) })
				took[i] = w.now - began
				w.expectAll(ops, "free")
			})
			if errors.Is(err, errNoSwitches) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
		}
		// Both hedge at the first tick after 2 ms and four trips.
		if beat := 4 * ms; took[0] > 2*ms+4*ms+beat || took[0] > took[1]+beat {
			t.Errorf("%d reads were hedged after %v, and on the long path after %v", readers, took[0].Duration(), took[1].Duration())
		}
	}
}

func TestUsualReadsTakeTheLateAnswerOfTheirFirstReplica(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		entry, first := w.seatEntry()
		for _, p := range entry.links() {
			if p.back.lag = second; p.to == first {
				p.back.lag = 50 * ms
			}
		}
		w.expectAll(entry.together(crowdOf(4, gateway.Op{Keys: [][]byte{seat, []byte("other")}})...), "free")
		for _, p := range entry.links() {
			p.back.lag = 0
		}
	})
}

func TestUsualReadsStayAwayFromASlowReplicaUntilItIsQuick(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		entry, slow := w.seatEntry()
		asked := w.watchAsks(entry)
		askedOfSlow := func(span stamp.Time) (n int) {
			*asked = nil
			for end := w.now + span; w.now < end; w.runFor(ms / 4) {
				entry.node.Gateway().Heard(slow.id) // as if it had other things to say, and so is never silent
				entry.together(gateway.Op{})
			}
			return len(slices.DeleteFunc(*asked, func(m *machine) bool { return m != slow }))
		}
		slow.pipeTo(entry.id).lag = 30 * ms
		askedOfSlow(second)
		if n := askedOfSlow(5 * second); n > 0 {
			w.failf("slow reads: %d went to %v", n, slow)
		}
		slow.pipeTo(entry.id).lag = 0
		if askedOfSlow(2 * second); askedOfSlow(second) < 2000 {
			w.failf("shunned: %v gets few reads, though it is quick again", slow)
		}
	})
}

// One key is read before two writes, and the other after them. With the longer lag, the read is hedged meanwhile.
func TestUsualReadsThatArePlainAreOfOneSnapshot(t *testing.T) {
	for _, lag := range []stamp.Time{1800, 20 * ms} {
		t.Run(fmt.Sprint(lag.Duration()), func(t *testing.T) {
			direct(t, Chaos, []int{6}, func(p *plan) { p.shards, p.lan = 2, 100 }, func(w *world) {
				const near, far = 0, 1 // keys, and their shards
				group := func(k int) topology.Group { return w.groups(0)[k] }
				entry, writer := w.machine(group(near)[0].Holder.Node), w.machine(group(far)[0].Holder.Node)
				s := w.set(writer, far, w.set(writer, near, newSession()))
				w.get(entry, far, s)
				w.runFor(2 * second)
				lagBy := func(lag stamp.Time) {
					for _, replica := range group(far) {
						entry.pipeTo(replica.Holder.Node).lag = lag
					}
				}
				lagBy(lag)
				answered := false
				w.send(&call{m: entry, keys: []int{near, far}, session: newSession(), op: gateway.Op{Plain: true}, then: func(*call) { answered = true }}, 0)
				w.runFor(500)
				for _, k := range []int{near, far} {
					c, acknowledged := w.issue(gateway.Op{Kind: gateway.Set}, k, w.machine(group(k)[1].Holder.Node), s, nil), false
					c.then = func(*call) { acknowledged = true }
					w.send(c, 0)
					w.stepUntil("a write", func() bool { return acknowledged })
					s = c.session
				}
				w.stepUntil("the read", func() bool { return answered })
				lagBy(0)
			})
		})
	}
}
