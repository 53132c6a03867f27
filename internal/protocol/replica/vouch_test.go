package replica

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

type vouches struct {
	shipments
	got []wire.Vouch
}

func (o *vouches) Vouch(_ topology.NodeID, m *wire.Vouch) { o.got = append(o.got, *m) }

func TestVouchesAreOnlyForEntriesThatWerePlainlyStored(t *testing.T) {
	const from = start + ms
	entry := func(seq uint64) mvcc.Raw {
		return mvcc.AppendRaw(nil, &mvcc.Entry{Key: []byte("fare"), Record: mvcc.Record{Version: stamp.Version{Time: start}}, Seq: seq, From: from + stamp.Time(seq), Coordinator: 2})
	}
	for name, c := range map[string]struct {
		adjust  func(s *Replica, m *wire.Sync)
		vouched bool
	}{
		"the usual case":     {func(*Replica, *wire.Sync) {}, true},
		"a closed time":      {adjust: func(s *Replica, _ *wire.Sync) { s.closed = from + 2 }},
		"a bar":              {adjust: func(s *Replica, _ *wire.Sync) { s.bar = start + 1 }},
		"a bar in the Sync":  {adjust: func(_ *Replica, m *wire.Sync) { m.Bar = start + 1 }},
		"a replica behind":   {adjust: func(s *Replica, _ *wire.Sync) { s.current = false }},
		"a promise of disks": {adjust: func(s *Replica, _ *wire.Sync) { s.env.Syncs.Always = true }},
		"a former self":      {adjust: func(_ *Replica, m *wire.Sync) { m.Inc = 2 }},
		"a missed run": {adjust: func(_ *Replica, m *wire.Sync) {
			m.Run = wire.Run{Prev: 1, Last: 3, Entries: []mvcc.Raw{entry(2), entry(3)}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := activeReplica()
			out := new(vouches)
			s.env.Out, s.current = out, true
			m := &wire.Sync{
				Replica: 1, Inc: 1, ToInc: 1, Run: wire.Run{Last: 2, Entries: []mvcc.Raw{entry(1), entry(2)}},
				Awaited: []wire.Awaited{{Place: 1, Node: topology.MakeID(0, 9), ID: 7}},
			}
			c.adjust(s, m)
			s.Receive(topology.MakeID(0, 2), m)
			var want []wire.Vouch
			if c.vouched {
				want = []wire.Vouch{{ID: 7, Safe: from + 2, Replica: 1}}
			}
			if !slices.Equal(out.got, want) {
				t.Errorf("vouched %+v, want %+v", out.got, want)
			}
		})
	}
}
