package gateway

import (
	"slices"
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

func TestACopyGoesOnlyToAReplicaThatIsQuickerThanTheWait(t *testing.T) {
	const never = stamp.Second
	for name, c := range map[string]struct {
		// The others answer pings after trip. Silent is how long the first has owed an answer to one.
		trip, silent, want stamp.Time
	}{
		"quick ones":                   {trip: ms, want: 2 * ms},
		"slow ones":                    {trip: 30 * ms, want: 60 * ms},
		"slow ones, from a paused one": {trip: 30 * ms, silent: 100 * ms, want: 2 * ms},
		"ones that answer nothing":     {trip: never, want: never},
	} {
		n, op := linked(t)
		p := &op.parts[0]
		others := slices.DeleteFunc(slices.Clone(n.routes[0]), func(other *peer) bool { return other == p.to })
		for _, other := range others {
			other.lag = lag{pingedAt: n.env.Mono, owedSince: n.env.Mono - ms, pingTrip: c.trip, pongAt: n.env.Mono}
		}
		if c.silent != 0 {
			p.to.owedSince = n.env.Mono - c.silent
		}
		for n.env.Mono-p.sentAt < never && !n.overdue(op, p) {
			n.env.Mono += ms
			for _, other := range others {
				if other.owedSince != 0 && n.env.Mono-other.pingedAt >= c.trip {
					other.ponged(other.pingedAt, n.env.Mono)
				}
			}
		}
		if got := n.env.Mono - p.sentAt; got != c.want {
			t.Errorf("a hedge to %s left after %v, want %v", name, got.Duration(), c.want.Duration())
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
		n.env.Mono += n.patience(sick)
		n.hear(sick)
		sick.ponged(sick.pingedAt, n.env.Mono)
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

func TestAReplicaThatOnlyHeldItsRequestsIsNotAvoided(t *testing.T) {
	n, op := linked(t)
	holder := op.parts[0].to
	n.suspect(holder)
	n.env.Mono += ms
	n.hear(holder)
	if next, _ := n.choose(0, 0); next != holder {
		t.Error("it was avoided, though it answered a ping at once")
	}
}

func TestAReplicaThatStuttersRelapsesOnPingsAlone(t *testing.T) {
	n, op := linked(t)
	sick := op.parts[0].to
	n.suspect(sick)
	n.env.Mono += n.patience(sick)
	// It runs in the first half of each 100 ms, and then answers a ping at once.
	chosenAfter := func(span stamp.Time, stutters bool) (chosen bool) {
		for at := stamp.Time(0); at < span; at += ms {
			n.env.Mono += ms
			if (!stutters || at%(100*ms) < 50*ms) && (sick.silent || sick.heardAt <= sick.pingedAt) {
				n.hear(sick)
				sick.ponged(sick.pingedAt, n.env.Mono)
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
