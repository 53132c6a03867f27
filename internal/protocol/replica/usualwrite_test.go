package replica

import (
	"bytes"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The long path is the reference: in each state, both must log the same bytes, or give the same answer.
func TestUsualWritesEndAsOnTheLongPath(t *testing.T) {
	key, version := []byte("fare"), stamp.Version{Time: start - ms, Rand: 5}
	for name, c := range map[string]struct {
		adjust func(s *Replica, m *wire.UsualWrite)
		short  bool
	}{
		"a set":    {func(*Replica, *wire.UsualWrite) {}, true},
		"a delete": {func(s *Replica, m *wire.UsualWrite) { m.Deletes, m.Value, s.env.AbsentBytes = true, nil, 1 }, true},
		"a delete that follows a result": {func(s *Replica, m *wire.UsualWrite) {
			m.Deletes, m.Value, s.env.AbsentBytes = true, nil, 1
			s.crossings.Cover(start + ms)
		}, true},
		"too many deletes of absent keys": {adjust: func(_ *Replica, m *wire.UsualWrite) { m.Deletes, m.Value = true, nil }},
		"an old ID":                       {adjust: func(_ *Replica, m *wire.UsualWrite) { m.Version.Time -= 2 * givenUpAfter }},
		"an ID below a bar":               {adjust: func(s *Replica, _ *wire.UsualWrite) { s.bar = start }},
		"a replica that is behind":        {adjust: func(s *Replica, _ *wire.UsualWrite) { s.current = false }},
		"no peer":                         {adjust: func(s *Replica, _ *wire.UsualWrite) { s.neighbours.peers[1].heard = 0 }},
		"a full node":                     {adjust: func(s *Replica, _ *wire.UsualWrite) { s.env.Full = true }},
		"no headroom":                     {adjust: func(s *Replica, _ *wire.UsualWrite) { s.env.Headroom = 0 }},
		"too much unconfirmed":            {adjust: func(s *Replica, _ *wire.UsualWrite) { s.group.unconfirmedBytes = maxUnconfirmedBytes + 1 }},
		"a history in doubt":              {adjust: func(s *Replica, _ *wire.UsualWrite) { s.gate.Doubts.Impugned = true }},
		"a past beyond a region's end": {adjust: func(s *Replica, m *wire.UsualWrite) {
			s.env.Sealed, s.env.Final[1], m.Deps[1] = 1<<1, start-20*ms, start-10*ms
		}},
		"a scope that is changing": {adjust: func(s *Replica, _ *wire.UsualWrite) {
			s.env.Scopes = &topology.Scopes{Change: topology.Scope{Prefix: "fa", Regions: 1}, Fenced: true}
		}},
		"a fill that has stepped over it": {adjust: func(s *Replica, _ *wire.UsualWrite) {
			fill := &mvcc.Entry{Record: mvcc.NewFill(mvcc.Miss{Version: version.Minus(1)}, start-ms, []byte("420"), 0, 0), Coordinator: 2, From: start - ms, Safe: start - ms}
			fill.Own(key, fill.Value)
			s.intake.admit(fill)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var answers [2]outcomes
			var logs [2][]mvcc.Raw
			for path := range answers {
				s, _ := activeReplica()
				s.env.Out, s.current, s.neighbours.peers[1].heard = &answers[path], true, start
				from, m := topology.MakeID(0, 9), &wire.UsualWrite{Deps: stamp.Vector{start - 2*ms}, Version: version, Key: key, Value: []byte("455")}
				if c.adjust(s, m); path == 0 {
					if s.Write(from, m); c.short != (s.env.Counters.Screened == 0) {
						t.Errorf("short is %t", !c.short)
					}
				} else {
					req := new(wire.Request)
					m.SpellOut(req)
					s.Serve(from, req)
				}
				logs[path] = s.own().after(0)
			}
			sameBytes := func(a, b mvcc.Raw) bool { return bytes.Equal(a, b) }
			if !slices.Equal(answers[0].got, answers[1].got) || !slices.EqualFunc(logs[0], logs[1], sameBytes) || c.short && len(logs[0]) != 1 {
				t.Errorf("the short path answered %v and logged %x; the long one answered %v and logged %x", answers[0].got, logs[0], answers[1].got, logs[1])
			}
		})
	}
}
