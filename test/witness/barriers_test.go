package main

import "testing"

func TestDoctoredBarriersAreCaught(t *testing.T) {
	type calls struct{ mark, barrier, read *Call }
	lost := func(c calls) { c.barrier.Tries[0].Outcome, c.read.After = "LOST the mark is old", nil }
	for _, test := range []struct {
		name, fault string
		broken      []promise
		doctor      func(c calls)
	}{
		{"nothing", "", nil, func(calls) {}},
		{"the sender's write is missed", "", only(synced), func(c calls) { c.read.Got[0] = miss }},
		{"what the sender read is missed", "", only(synced), func(c calls) { c.read.Got[1] = miss }},
		{"a mark is lost with no fault", "", []promise{noAbort, served}, lost},
		{"a mark is lost with one node", "kill east1", []promise{noAbort, served}, lost},
		{"a mark is lost in a cut", "cut east", only(noAbort), lost},
		{"a mark is lost in a pause of its group", "pause east", only(noAbort), lost},
		{"a mark is lost with its group", "kill east", nil, lost},
		{"a barrier without a mark is lost", "kill east", only(noAbort), func(c calls) { lost(c); c.barrier.After = c.barrier.After[1:] }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, c := story{}, calls{}
			c.mark = s.add(pin, east, nil)
			own, other := s.add(set, east, nil, "j"), s.add(set, south, nil, "k")
			last := s.get(east, own, "k", other)
			if test.fault != "" {
				s.fault(second, test.fault)
			}
			c.barrier = s.add(barrier, west, c.mark)
			c.barrier.After = append(c.barrier.After, last.ID)
			c.read = s.get(west, c.barrier, "j k", own, other)
			test.doctor(c)
			s.readBack()
			s.requireBroken(t, test.broken)
		})
	}
}
