package sim

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// watcher is a session that reads the seat again and again, and fails if it sees that return.
type watcher struct {
	read       gateway.Op
	had, ended bool
	deadline   stamp.Time
}

func (w *world) watchSeat(m *machine, read gateway.Op, until stamp.Time) *watcher {
	s := &watcher{read: read}
	var look func()
	look = func() {
		op := s.read
		op.Keys = slices.Clone(op.Keys)
		w.sendErrand(&errand{what: "look", op: op, judge: func(*gateway.Op) {}}, m, 0, func(op *gateway.Op) {
			if op.Err != nil {
				w.failf("a read at %v gave %v", m, op.Err)
			}
			found := op.Results[0].Found
			switch {
			case found && s.ended:
				w.failf("the key came back at %v", m)
			case found:
				s.deadline = op.Results[0].Expires
			case op.Token.Cut.Max() < s.deadline && s.deadline < w.now+w.offset+ms:
				w.failf("a node with a slower clock would show the key to the session at %v", m)
			}
			s.had, s.ended, s.read.Token = s.had || found, s.had && !found, op.Token
			if w.now < until {
				w.after(ms, look)
			}
		})
	}
	look()
	return s
}

// watchSeatThreeWays watches by a read with a token, by a snapshot, and by a plain read.
func (w *world) watchSeatThreeWays(region []*machine, until stamp.Time) (all []*watcher) {
	one, two := [][]byte{seat}, [][]byte{seat, []byte("other")}
	for i, read := range []gateway.Op{{Keys: one}, {Keys: two}, {Keys: one, Plain: true}} {
		all = append(all, w.watchSeat(region[i], read, until))
	}
	return all
}

// extendSeat extends a new value when it has some time left, while a session of each kind watches in
// each region. Each must see the value to the end if the extension says that it was made, and else not.
func (w *world) extendSeat(left stamp.Time, extend func(m *machine) (made bool)) (made bool) {
	m, set := w.machines[0], w.seatOp(gateway.Set, []byte("ada"))
	set.TTL = left + 300*ms
	deadline := w.now + set.TTL
	w.insist(m, set)
	w.runFor(250 * ms)
	var all []*watcher
	for _, region := range w.regions {
		all = append(all, w.watchSeatThreeWays(region, deadline+200*ms)...)
	}
	w.runFor(deadline - left - w.now)
	if made = extend(m); !made && w.now < deadline-ms {
		w.failf("the value was said to be gone %d µs early", deadline-w.now)
	}
	w.runFor(max(deadline+220*ms-w.now, 0))
	for _, s := range all {
		if !s.had || s.ended == made {
			w.failf("with %d µs left, the extension said %v, and a session saw %v and then %v", left, made, s.had, !s.ended)
		}
	}
	return made
}

func (w *world) expireSeat(m *machine) bool {
	return w.insist(m, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: hour}).Results[0].Found
}

func (w *world) expireSeatAtomically(m *machine) bool {
	read := w.insist(m, gateway.Op{Plain: true, Outlines: true, Keys: [][]byte{seat}})
	change, changes := read.Results[0].Retimed(seat, hour, 0)
	return changes && w.insist(m, gateway.Op{Kind: gateway.Atomic, Plain: true, Token: read.Token, Changes: []gateway.Change{change}}).Err == nil
}

func TestAValueThatIsExtendedLateNeverExpiresAndReturnsInItsRegion(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for _, extend := range []func(*machine) bool{w.expireSeat, w.expireSeatAtomically} {
			for _, left := range []stamp.Time{ms / 2, ms, 3 * ms / 2, 3 * ms} {
				if !w.extendSeat(left, extend) && left >= 3*ms {
					w.failf("a value with %d µs left was not extended", left)
				}
			}
		}
	})
}

func TestAValueThatIsExtendedLateNeverExpiresAndReturnsElsewhere(t *testing.T) {
	expectFailure(t, "an expired key comes back", "came back", Chaos, []int{3, 3}, farApart, func(w *world) {
		w.extendSeat(15*ms, w.expireSeat)
	})
}

// A rival that takes the key at its deadline must not succeed too.
func TestAKeyThatIsExtendedLateIsGrantedToNoRival(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for left := ms / 2; left < 3*ms; left += ms / 4 {
			m, set := w.machines[0], w.seatOp(gateway.Set, []byte("ada"))
			set.TTL = 100 * ms
			deadline, granted := w.now+set.TTL, false
			w.insist(m, set)
			w.runFor(deadline - left - w.now)
			w.sendErrand(&errand{what: "rival", op: w.seatDecision("SET", "bob", "NX"), judge: func(*gateway.Op) {}}, w.machines[1], left-ms/2, func(op *gateway.Op) {
				granted = op.Err == nil && string(keycmd.Reply(op.Results[0].Value).Value().Text) == "OK"
			})
			found := w.insist(m, gateway.Op{Kind: gateway.Expire, Plain: true, Keys: [][]byte{seat}, TTL: hour}).Results[0]
			if w.runFor(100 * ms); granted && string(found.Value) == "ada" {
				w.failf("with %d µs left, the key was extended, and granted again", left)
			}
		}
	})
}

// renewHold has the home renew a hold when it has some time left, while sessions watch in some regions.
func (w *world) renewHold(left stamp.Time, regions [][]*machine) {
	m := w.machines[0]
	w.expectReply(m, w.seatDecision("SET", "ada", "NX", "PX", "500"), "OK")
	deadline := w.insist(m, gateway.Op{Keys: [][]byte{seat}, Plain: true}).Results[0].Expires - w.offset
	w.runFor(400 * ms)
	for _, region := range regions {
		w.watchSeatThreeWays(region, deadline+200*ms)
	}
	w.runFor(deadline - left - w.now)
	w.insist(m, w.seatDecision("PEXPIRE", "300"))
	w.runFor(400 * ms)
}

func TestAHoldThatIsRenewedLateNeverExpiresAndReturnsInItsHome(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		for left := ms / 2; left < 5*ms; left += ms {
			w.renewHold(left, w.regions)
		}
	})
}

func TestAHoldThatIsRenewedLateNeverExpiresAndReturnsElsewhere(t *testing.T) {
	expectFailure(t, "an expired hold comes back", "came back", Chaos, []int{3, 3}, homed(farApart), func(w *world) {
		w.renewHold(15*ms, w.regions[1:])
	})
}

// Its token has taken on the deadline, which no write is stamped with.
func TestASessionThatHasJustSeenAnExpiryOutlivesARestartFromDisks(t *testing.T) {
	for name, adjust := range map[string]func(*plan){"a kill": asItIs, "a blackout": func(p *plan) { p.syncAlways = true }} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, adjust, func(w *world) {
				m, set, read := w.machines[0], w.seatOp(gateway.Set, nil), gateway.Op{Keys: [][]byte{seat}}
				set.TTL = 200 * ms
				last := w.insist(m, sentAfter(read, w.insist(m, set)))
				for last.Results[0].Found {
					w.runFor(ms)
					last = w.insist(m, sentAfter(read, last))
				}
				for _, m := range w.machines {
					if w.syncAlways {
						m.cutPower(0)
					} else {
						m.stop(ms)
					}
				}
				startAll(w.machines)
				w.awaitReady()
				w.runFor(verdictWithin)
				w.insist(m, sentAfter(read, last))
			})
		})
	}
}

func TestATokenThatLeadsTheClockSeesNoKeyExpireEarly(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		set, early := w.seatOp(gateway.Set, []byte("ada")), w.seatOp(gateway.Set, nil)
		set.TTL, early.Keys, early.ID.Time = 150*ms, [][]byte{[]byte("other")}, early.ID.Time+200*ms
		w.highest = early.ID.Time
		early.Token = w.insist(m, set).Token
		leading := w.insist(m, early)
		for _, keys := range [][][]byte{{seat}, {seat, early.Keys[0]}} {
			if !w.insist(m, sentAfter(gateway.Op{Keys: keys}, leading)).Results[0].Found {
				w.failf("a read of %d keys found the key expired while it could still be extended", len(keys))
			}
		}
	})
}

// The journal shows that this can be mended only by refusing calls in a cut, or by losing the extension.
func TestAKeyThatIsExtendedBehindACutStaysGone(t *testing.T) {
	expectFailure(t, "an expired key comes back", "came back", Chaos, []int{3, 3}, asItIs, func(w *world) {
		near, set := w.regions[0][0], w.seatOp(gateway.Set, []byte("ada"))
		set.TTL = second
		w.insist(near, set)
		w.watchSeat(w.regions[1][0], gateway.Op{Keys: [][]byte{seat}}, w.now+3*second)
		w.runFor(300 * ms)
		mend := w.isolateRegion(1)
		w.expireSeat(near)
		w.runFor(second)
		mend()
		w.runFor(2 * second)
	})
}
