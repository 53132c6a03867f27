package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write's version, target and deadline do not depend on when it is handled.

func (w *world) idAt(lead stamp.Time) stamp.Version {
	return stamp.Version{Time: w.now + w.offset + lead, Rand: w.Uint64()}
}

// issueOf is issue for a Set of key 0, or an Atomic of keys 0 and 1.
func (w *world) issueOf(op gateway.Op, at *machine, s session) *call {
	if op.Kind == gateway.Atomic {
		return w.issueAtomic(op, []int{0, 1}, at, s)
	}
	return w.issue(op, 0, at, s, nil)
}

func forSetAndAtomic(t *testing.T, nodes []int, script func(*world, gateway.Kind)) {
	for name, kind := range map[string]gateway.Kind{"set": gateway.Set, "atomic": gateway.Atomic} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, nodes, asItIs, func(w *world) {
				w.runFor(second)
				script(w, kind)
			})
		})
	}
}

func TestALateCopyAfterAFallbackIsTheSameWrite(t *testing.T) {
	forSetAndAtomic(t, []int{3}, func(w *world, kind gateway.Kind) {
		m := w.machines[0]
		s := w.set(m, 2, newSession())
		w.fallBack(&s)
		first := w.issueOf(gateway.Op{Kind: kind, ID: w.idAt(0)}, m, s)
		late := *first
		w.expect(nil, w.ask(first))
		later := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, m, first.session, nil))
		w.runFor(50 * ms)
		w.expect(nil, w.ask(&late))
		w.runFor(200 * ms)
		w.shows(w.get(m, 0, later.session), later.write.number)
	})
}

// leaveUnapplied commits an atomic write whose entry server is then cut off, and returns it
// with a node that holds its keys.
func (w *world) leaveUnapplied() (write *call, holder *machine, mend func()) {
	w.runFor(second)
	entry := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.holds(0) })
	w.get(entry[0], 0, newSession()) // opens its links
	write = w.issueOf(gateway.Op{Kind: gateway.Atomic, ID: w.idAt(0)}, entry[0], newSession())
	// It is answered in the step that sends its values, which the cut then holds.
	write.then = func(*call) { mend = w.cutBetween(entry, w.machines) }
	w.send(write, 0)
	w.runFor(10 * ms)
	return write, w.machine(w.groups(0)[0][0].Holder.Node), mend
}

// expire returns a call that gives key 0 a deadline, which the oracle has been told of.
func (w *world) expire(m *machine, s session, maxValue int) *call {
	op := gateway.Op{Kind: gateway.Expire, Plain: true, Deadline: w.now + w.offset + hour, MaxValue: maxValue}
	w.history.Retime(0, op.Deadline, &s.past)
	return &call{m: m, keys: []int{0}, session: s, op: op}
}

func TestAnExpireDoesNotWaitForAnAtomicWriteToBeFinished(t *testing.T) {
	for _, maxValue := range []int{0, 1} {
		t.Run(fmt.Sprint("values cut at ", maxValue), func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				write, m, mend := w.leaveUnapplied()
				defer mend()
				change, answered := w.expire(m, write.session, maxValue).op, false
				change.Keys, change.Done = [][]byte{w.keys[0].name}, func(*gateway.Op) { answered = true }
				m.enter()
				m.node.Submit(&change)
				m.leave()
				if w.runFor(50 * ms); !answered || change.Err != nil {
					w.failf("the change of TTL was not made in time: %v", change.Err)
				}
				read := w.get(m, 0, write.session)
				if w.shows(read, write.write.number); read.op.Results[0].Expires != change.Deadline {
					w.failf("the value expires at %d, not %d", read.op.Results[0].Expires, change.Deadline)
				}
			})
		})
	}
}

func TestAnExpireThatReadsAgainTouchesNoLaterValue(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		write, m, mend := w.leaveUnapplied()
		defer mend()
		change := w.expire(m, write.session, 0)
		w.send(change, 0)
		w.runUntil(w.now+second, func() bool { return len(change.op.Results) > 0 && change.op.Results[0].Found })
		later := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, m, write.session, nil))
		w.runFor(200 * ms)
		w.expect(nil, change)
		read := w.get(m, 0, later.session)
		if w.shows(read, later.write.number); read.op.Results[0].Expires != 0 {
			w.failf("the later value was given a TTL")
		}
	})
}
