package main

import "testing"

func TestDoctoredWatchesAreCaught(t *testing.T) {
	for _, test := range []struct {
		name   string
		broken []promise
		doctor func(st *stretch)
	}{
		{"nothing", nil, func(*stretch) {}},
		{"two changes are merged", nil, func(st *stretch) { st.Changes[1] = st.Changes[2] }},
		{"a write is missed", only(heardAll), func(st *stretch) { st.Changes[0] = st.Changes[1] }},
		{"a delete is missed", only(heardAll), func(st *stretch) { st.Changes[2].Kind = set }},
		{"a change comes after its cursor", only(heardAll), func(st *stretch) { st.Covered[0].Changes-- }},
		{"writes from before the watch are missed", nil, func(st *stretch) { st.From, st.Covered[0].Changes = second, 0 }},
		{"an event outruns its value", only(heardFresh), func(st *stretch) { st.Changes[0].Missed = true }},
		{"a value is deleted after its event", nil, func(st *stretch) { st.Changes[1].Missed = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := story{}
			deleted := s.add(del, east, s.add(set, east, s.add(set, east, nil, "o1"), "o2"), "o2")
			read := s.get(west, nil, "k", s.add(set, east, deleted, "k"))
			st := &stretch{Covered: []covered{{read.ID, 3}}, Changes: []change{
				{Key: "o1", Kind: set, Read: true}, {Key: "o2", Kind: set, Read: true}, {Key: "o2", Kind: del},
			}}
			test.doctor(st)
			s.watched = []*stretch{st}
			s.readBack()
			s.requireBroken(t, test.broken)
		})
	}
}
