package gateway

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestInVainLeavesAnOutageItsTrials(t *testing.T) {
	l := newLonely(t)
	l.tick(0)
	if l.InVain() != nil {
		t.Error("calls are in vain with no outage")
	}
	read := &Op{Keys: [][]byte{[]byte("fare")}}
	for sinceTrial, refused := range map[stamp.Time]bool{calmTrip: false, calmTrip + 1: true, nodeview.ReadWait - 1: true, nodeview.ReadWait: false} {
		o := &outage{until: stamp.Never, trialAt: l.env.Mono - sinceTrial, refusal: ErrTryAgain}
		l.outages[0] = o
		v := l.InVain()
		if got := v != nil && v.Refusal(read) != nil; got != refused {
			t.Errorf("%d µs after a trial, refused: %v", sinceTrial, got)
		}
		if v != nil && v.Until > o.trialAt+nodeview.ReadWait {
			t.Errorf("%d µs after a trial, it outlasts the start of the next", sinceTrial)
		}
	}
	l.outages[0].trialAt = l.env.Mono - 2*calmTrip
	for _, p := range l.routes[0] {
		p.up = true
	}
	if l.InVain() != nil {
		t.Error("calls are in vain though the group is back in touch")
	}
}

func TestInVainRefusesOnlySessionsFromBeyondACut(t *testing.T) {
	l := newLonely(t)
	l.unheard, l.env.Cut[1] = 1<<1, 100
	v := l.InVain()
	from := func(region stamp.Region, at stamp.Time) (t token.Token) {
		t.Cluster, t.Visited, t.Cut[region] = l.env.Map.Cluster, 1<<region, at
		return t
	}
	beyond := from(1, v.reached[1]+1)
	local, foreign := beyond, beyond
	local.Visited, foreign.Cluster = 1, beyond.Cluster+1
	for name, c := range map[string]struct {
		op      *Op
		refused bool
	}{
		"a read":                  {&Op{Token: beyond}, true},
		"a write":                 {&Op{Kind: Set, ID: stamp.Version{Time: 1}, Token: beyond}, true},
		"a write without an ID":   {&Op{Kind: Set, Token: beyond}, false},
		"a past that has arrived": {&Op{Token: from(1, 100)}, false},
		"another region's past":   {&Op{Token: from(2, 200)}, false},
		"a session that stayed":   {&Op{Token: local}, false},
		"another cluster's token": {&Op{Token: foreign}, false},
	} {
		if err := v.Refusal(c.op); errors.Is(err, ErrTryAgain) != c.refused {
			t.Errorf("%s got %v", name, err)
		}
	}
}
