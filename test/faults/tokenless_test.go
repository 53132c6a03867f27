package faults

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// This shows that the record and its checker would notice a cluster that broke
// its promise: a session that loses its token looks just like one.
func TestCheckerCatchesADroppedToken(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3)
	s, west := r.session(r.node("us-east-1")), r.session(r.node("us-west-1"))
	s.mustWrite(history.Set, "fare", "hold")
	r.eventually("the writes arrive", func() bool { return west.mustRead("hold")[0] != history.Miss })
	r.fault("cut", "us-west")
	s.mustWrite(history.Set, "fare", "cart")
	s.mustWrite(history.Delete, "hold")
	r.checkAnswers()

	west.after = s.after
	west.mustRead("fare", "cart", "hold")
	var got []history.Fault
	for _, v := range history.Check(r.ops) {
		got = append(got, v.Fault)
	}
	if want := []history.Fault{history.FalseMiss, history.Stale, history.Resurrected}; !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}
