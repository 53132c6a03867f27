package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// usualWrite returns a call that sets or deletes the first key, with an ID.
func (w *world) usualWrite(kind gateway.Kind, m *machine, s session) *call {
	return w.issue(gateway.Op{Kind: kind, ID: w.idAt(0)}, 0, m, s, nil)
}

// forwarder returns a node of the first region that lacks the first key, and the replica that it asks first.
func (w *world) forwarder() (entry, first *machine) {
	entry = w.regions[0][3]
	if _, _, holds := w.groups(0)[w.shardAt(entry, 0)].Find(entry.id); holds {
		entry = w.regions[0][0]
	}
	w.runFor(second)
	w.made(w.usualWrite(gateway.Set, entry, newSession()))
	w.runFor(second)
	c := w.made(w.usualWrite(gateway.Set, entry, newSession()))
	if len(c.op.Token.Recent()) != 1 {
		w.failf("the token of %v does not list it", c)
	}
	return entry, w.machine(w.groups(0)[w.shardAt(entry, 0)][c.op.Token.Recent()[0].Replica].Holder.Node)
}

func (w *world) sumOf(count func(node.Counters) uint64) (sum uint64) {
	for _, m := range w.machines {
		sum += count(m.node.Status().Counters)
	}
	return sum
}

func TestUsualWritesNeverLeaveTheShortPathInASoundCluster(t *testing.T) {
	staysShort(t, func(*world) {})
}

func TestUsualWritesNeverLeaveTheShortPathAfterARestartFromDisks(t *testing.T) {
	staysShort(t, func(w *world) {
		w.set(w.machines[0], 0, newSession())
		for _, m := range w.machines {
			w.crashFor(m, 100*ms)
		}
		w.runFor(5 * second)
		if w.set(w.machines[0], 0, newSession()); w.get(w.machines[0], 0, newSession()).op.Token.Restart == 0 {
			w.failf("no restart: tokens name none")
		}
	})
}

func staysShort(t *testing.T, before func(*world)) {
	direct(t, Chaos, []int{6, 3}, twoShards, func(w *world) {
		before(w)
		w.forwarder()
		s := newSession()
		for _, m := range w.regions[0] { // so that each has its links
			s = w.set(m, 0, s)
		}
		w.runFor(second)
		began := func(c node.Counters) uint64 { return c.UsualWrites }
		left := func(c node.Counters) uint64 { return c.SpeltOut + c.Screened }
		beganBefore, leftBefore := w.sumOf(began), w.sumOf(left)
		for _, m := range w.regions[0] {
			s = w.made(w.usualWrite(gateway.Set, m, s)).session
			w.shows(w.get(pick(w.dice, w.regions[0]...), 0, s), w.lastWrite())
			s = w.made(w.usualWrite(gateway.Del, m, s)).session
			w.shows(w.get(pick(w.dice, w.regions[0]...), 0, s), -1)
		}
		if began, left := w.sumOf(began)-beganBefore, w.sumOf(left)-leftBefore; began != 12 || left != 0 {
			w.failf("%d of 12 writes began on the short path, and %d left it", began, left)
		}
	})
}

// The first copy comes long after its session has written again, and must not undo that.
func TestUsualWritesGoRoundAReplicaWithTheSameVersion(t *testing.T) {
	for name, fault := range map[string]func(*machine) (mend func()){
		"paused":  func(m *machine) func() { m.pause(); return m.resume },
		"stopped": func(m *machine) func() { m.stop(ms); return m.start },
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6}, twoShards, func(w *world) {
				entry, first := w.forwarder()
				before, mend := entry.node.Status().Counters.SpeltOut, fault(first)
				c := w.usualWrite(gateway.Set, entry, newSession())
				s := w.askWithin(40*ms, c)
				if left := entry.node.Status().Counters.SpeltOut - before; left != 1 || c.op.Version() != c.op.ID {
					w.failf("%d writes left the short path, and %v has version %v", left, c, c.op.Version())
				}
				s = w.made(w.usualWrite(gateway.Set, entry, s)).session
				mend()
				w.runFor(3 * second)
				for _, m := range w.machines {
					w.shows(w.get(m, 0, s), w.lastWrite())
				}
			})
		})
	}
}

func TestUsualWritesThatGetNoAnswerMayHaveBeenMade(t *testing.T) {
	direct(t, Chaos, []int{6}, twoShards, func(w *world) {
		entry, _ := w.forwarder()
		for _, m := range w.machines {
			if m != entry {
				m.pause()
				defer m.resume()
			}
		}
		c := w.usualWrite(gateway.Set, entry, newSession())
		if w.expectWithin(500*ms, gateway.ErrTryAgain, c); !c.op.MayHaveWritten() || !c.op.TimedOut() {
			w.failf("%v got %v", c, c.op.Err)
		}
	})
}

// Its TTL counts from its ID, though its token lifts its version above that.
func TestUsualWritesExpireByTheirIDs(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		c := w.made(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0), TTL: second}, 0, m, w.ledSession(1), nil))
		read := w.get(m, 0, c.session)
		if w.shows(read, c.write.number); c.op.Version().Time < c.op.ID.Time+100*ms || read.op.Results[0].Expires != c.op.ID.Time+second {
			w.failf("%v has version %v, and expires at %d", c, c.op.Version(), read.op.Results[0].Expires)
		}
	})
}
