package gateway

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestWhenARequestIsHedged(t *testing.T) {
	const never, maxGap = stamp.Second, 16 * ms
	for name, c := range map[string]struct {
		heard, queued   bool
		gap, trip, want stamp.Time
	}{
		"a silent replica":                   {want: 2 * ms},
		"a silent replica, in long rounds":   {gap: maxGap, want: 4*ms + 2*maxGap},
		"a silent replica, among slow ones":  {trip: 20 * ms, want: 60 * ms},
		"a replica that sits on the request": {heard: true, want: 12 * ms},
		"a replica whose queue grows":        {heard: true, queued: true, want: never},
	} {
		n, op := linked(t)
		n.flushGap, n.trips.mean = c.gap, c.trip
		p := &op.parts[0]
		for n.env.Mono-p.sentAt < never && !n.overdue(op, p) {
			if n.env.Mono += ms; c.heard {
				n.hear(p.to)
			}
			if c.queued {
				p.to.lastTrip = n.env.Mono - p.sentAt
			}
		}
		if got := n.env.Mono - p.sentAt; got != c.want {
			t.Errorf("%s was left after %v, want %v", name, got.Duration(), c.want.Duration())
		}
	}
}

func TestHedgesBeyondTheBudgetWaitLongerOnABusyNode(t *testing.T) {
	for name, c := range map[string]struct {
		reads, hedges uint64
		silent, alone bool
		gap, want     stamp.Time
	}{
		"within the budget":            {reads: 10_000, hedges: 1000, gap: 4 * ms, want: 18 * ms},
		"beyond it":                    {reads: 2000, hedges: 1000, gap: 4 * ms, want: (18 + 16*4) * ms},
		"from a node known for silent": {reads: 2000, hedges: 1000, gap: 4 * ms, silent: true, want: 18 * ms},
		"to a group that is down":      {reads: 2000, hedges: 1000, gap: 4 * ms, alone: true, want: 18 * ms},
		"with processors to spare":     {reads: 2000, hedges: 1000, want: 2 * ms},
	} {
		n, op := linked(t)
		p := &op.parts[0]
		for _, other := range n.routes[0] {
			other.silent = c.alone
		}
		n.flushGap, n.counts.Reads, n.counts.Hedges, p.to.silent = c.gap, c.reads, c.hedges, c.silent
		for n.tickBudget(); !n.overdue(op, p); {
			n.env.Mono += ms
		}
		if got := n.env.Mono - p.sentAt; got != c.want {
			t.Errorf("a hedge %s left after %v, want %v", name, got.Duration(), c.want.Duration())
		}
	}
}

func TestAReplicaThatAHedgeBeatIsAvoided(t *testing.T) {
	n, op := linked(t)
	deaf := op.parts[0].to
	n.dispatch(op, 0)
	n.onReply(op.parts[0].to, &wire.Reply{ID: op.partID(0), Outcome: wire.OK})
	if next, _ := n.choose(0, 0); next == deaf {
		t.Error("the next round goes to the replica that gave no answer")
	}
}

func TestTheNextRequestsAvoidASlowReplicaForAWhile(t *testing.T) {
	n, op := linked(t)
	slow := op.parts[0].to
	n.trips.mean = 10 * ms
	for _, step := range []struct {
		trip, later stamp.Time
		avoided     bool
	}{{trip: 13 * ms}, {trip: 15 * ms, avoided: true}, {trip: 40 * ms, later: slowFor}} {
		for range 100 {
			n.noteTrip(slow, step.trip, op)
		}
		n.env.Mono += step.later
		if next, _ := n.choose(0, 0); (next != slow) != step.avoided {
			t.Errorf("%v after trips of %v: avoided is %v", step.later.Duration(), step.trip.Duration(), next != slow)
		}
	}
}

func TestReadsOfOneKeyFindASlowReplicaAndWritesDoNot(t *testing.T) {
	for _, verb := range []wire.Verb{wire.Read, wire.Write} {
		n, op := linked(t)
		slow := op.parts[0].to
		op.request.Verb = verb
		for range 100 {
			n.noteTrip(slow, 15*ms, op)
		}
		if next, _ := n.choose(0, 0); (next != slow) != (verb == wire.Read) {
			t.Errorf("with verb %d, avoided is %t", verb, next != slow)
		}
	}
}

func TestAReplicaThatStuttersIsAvoidedForLongerEachTime(t *testing.T) {
	n, op := linked(t)
	sick := op.parts[0].to
	avoidedFor := func(after stamp.Time) stamp.Time {
		n.env.Mono += after
		n.suspect(sick)
		n.hear(sick)
		began := n.env.Mono
		for next, _ := n.choose(0, 0); next != sick; next, _ = n.choose(0, 0) {
			n.env.Mono += ms
		}
		return n.env.Mono - began
	}
	for i, want := range []stamp.Time{100, 200, 400, 800, 1600, 1600} {
		if got := avoidedFor(100 * ms); got != want*ms {
			t.Errorf("after silence %d it was avoided for %v", i+1, got.Duration())
		}
	}
	if got := avoidedFor(stamp.Second); got != shunFor {
		t.Errorf("after a sound second it was avoided for %v", got.Duration())
	}
}

func TestAReplicaThatStuttersRelapsesOnPingsAlone(t *testing.T) {
	n, op := linked(t)
	sick := op.parts[0].to
	n.suspect(sick)
	// It runs in the first half of each 100 ms, and then answers a ping at once.
	chosenAfter := func(span stamp.Time, stutters bool) (chosen bool) {
		for at := stamp.Time(0); at < span; at += ms {
			n.env.Mono += ms
			if (!stutters || at%(100*ms) < 50*ms) && (sick.silent || sick.heardAt <= sick.pingedAt) {
				n.hear(sick)
			}
			n.tickSuspects(true)
			next, _ := n.choose(0, 0)
			chosen = chosen || next == sick
		}
		return chosen
	}
	if chosenAfter(5*stamp.Second, true) {
		t.Error("it was given calls while it stuttered")
	}
	for _, other := range n.routes[0] {
		if other != sick {
			other.trip = 5 * ms
			n.shun(other)
		}
	}
	if chosenAfter(shunFor/4, true) {
		t.Error("it was preferred to replicas that are only slow")
	}
	if !chosenAfter(maxRest+ms, false) || len(n.suspects) > 0 {
		t.Error("it was not taken back")
	}
}
