package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestWhenARequestIsHedged(t *testing.T) {
	const budget = maxHedges * hedgeCost
	for name, c := range map[string]struct {
		heard       bool
		budget      int
		gap, strain stamp.Time
		want        stamp.Time
	}{
		"a silent seat":                  {want: 2 * ms},
		"a silent seat, under strain":    {strain: 4 * ms, want: 2 * ms},
		"a silent seat, in long rounds":  {gap: maxGap, want: 4*ms + 2*maxGap},
		"a slow seat":                    {heard: true, budget: budget, want: hedgeAfter},
		"a slow seat, in short rounds":   {heard: true, budget: budget, gap: ms, want: hedgeAfter + hedgeRounds*ms},
		"a slow seat, in long rounds":    {heard: true, budget: budget, gap: maxGap, want: rescueAfter},
		"a slow seat, beyond the budget": {heard: true, want: rescueAfter},
		"a slow seat, under strain":      {heard: true, budget: budget, strain: 4 * ms, want: readLimit},
	} {
		n := newLonely(t)
		n.hedges, n.flushGap, n.strain = c.budget, c.gap, c.strain
		for _, p := range n.routes[0] {
			p.up = true
		}
		to, place := n.choose(0, 0)
		p := &part{to: to, tried: 1 << place, sentAt: n.env.Mono}
		for n.env.Mono-p.sentAt < readLimit && !n.overdue(&Op{}, p) {
			if n.env.Mono += ms; c.heard {
				n.hear(to)
			}
		}
		if got := n.env.Mono - p.sentAt; got != c.want {
			t.Errorf("%s was left after %v, want %v", name, got.Duration(), c.want.Duration())
		}
	}
}

// A read of several rounds has time for one rescue only.
func TestAReplicaThatARescueBeatIsAvoided(t *testing.T) {
	n := newLonely(t)
	for _, p := range n.routes[0] {
		p.up = true
	}
	op := &Op{Done: func(*Op) {}}
	op.started, op.parts = true, []part{{}}
	n.track(op)
	n.startRound(op, wire.Snapshot)
	n.proceed()
	deaf := op.parts[0].to
	n.env.Mono += rescueAfter
	n.dispatch(op, 0)
	n.onReply(op.parts[0].to, &wire.Reply{ID: op.partID(0), Outcome: wire.OK})
	if next, _ := n.choose(0, 0); next == deaf {
		t.Error("the next round goes to the replica that gave no answer")
	}
}

func TestAStormOfHedgesEndsItself(t *testing.T) {
	n := newLonely(t)
	for _, p := range n.routes[0] {
		p.up = true
	}
	to, place := n.choose(0, 0)
	slow := func(answersOthers bool) (hedged bool) {
		n.earnHedge()
		p := &part{to: to, tried: 1 << place, sentAt: n.env.Mono}
		n.env.Mono += rescueAfter
		n.hear(to)
		if answersOthers {
			n.onReply(to, &wire.Reply{})
		}
		return n.overdue(&Op{}, p)
	}
	const requests = 100_000
	for range requests {
		slow(true)
	}
	if got := n.env.Counters.Hedges; got < stormHedges || got > stormHedges+requests/hedgeCost+1 {
		t.Errorf("%d of %d slow requests were hedged", got, requests)
	}
	for range 100 {
		if !slow(false) {
			t.Fatal("in a storm, a replica that answers nothing was not left")
		}
	}
}
