package main

import "testing"

func TestDoctoredListenersAreCaught(t *testing.T) {
	for _, test := range []struct {
		name   string
		broken []promise
		doctor func(l *listened, heard []bulletin) []bulletin
	}{
		{"nothing", nil, func(_ *listened, heard []bulletin) []bulletin { return heard }},
		{"one channel begins later", nil, func(_ *listened, heard []bulletin) []bulletin { return append(heard[:1], heard[2:]...) }},
		{"a message is missed", only(messagesInOrder), func(_ *listened, heard []bulletin) []bulletin { return append(heard[:3], heard[4:]...) }},
		{"a message comes twice", only(messagesInOrder), func(_ *listened, heard []bulletin) []bulletin { return append(heard, heard[6]) }},
		{"two channels change places", only(messagesInOrder), func(_ *listened, heard []bulletin) []bulletin {
			heard[3], heard[4] = heard[4], heard[3]
			return heard
		}},
		{"a message outruns its key", only(messagesFresh), func(_ *listened, heard []bulletin) []bulletin {
			heard[2].Missed = true
			return heard
		}},
		{"a key is never invalidated", only(invalidated), func(l *listened, heard []bulletin) []bulletin {
			l.Kept++
			return heard
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := story{listened: listened{Tracked: 1}}
			s.get(west, nil, "k", s.add(set, east, nil, "k"))
			var heard []bulletin
			for n := range 7 {
				heard = append(heard, bulletin{Publisher: 1, Number: n, Read: true})
			}
			s.listened.Subscriptions = [][]bulletin{test.doctor(&s.listened, heard)}
			s.readBack()
			s.requireBroken(t, test.broken)
		})
	}
}
