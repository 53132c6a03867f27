package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const start = 1000 * stamp.Second

// shipments is an Outbox that keeps only the Ships and the last Progress.
type shipments struct {
	ships    []wire.Append
	progress wire.Progress
}

func (o *shipments) Send(_ topology.NodeID, _ keyspace.Shard, m wire.Message) {
	var w wire.Writer
	w.Put(0, m)
	_, m, _, _ = new(wire.Reader).Next(w.Take())
	switch m := m.(type) {
	case *wire.Append:
		o.ships = append(o.ships, *m)
	case *wire.Progress:
		o.progress = *m
	}
}
func (*shipments) Reply(topology.NodeID, *wire.Reply) {}
func (*shipments) Vouch(topology.NodeID, *wire.Vouch) {}
func (*shipments) Ack(topology.NodeID, *wire.Ack)     {}
func (*shipments) Unread(topology.NodeID) int         { return 0 }
func (*shipments) Room(topology.NodeID) int           { return 1 << 20 }
func (*shipments) Wake(*Replica)                      {}

// activeReplica returns replica 0 of a new group, whose incarnations are all 1.
func activeReplica() (*Replica, *shipments) {
	out := &shipments{}
	env := &Env{
		View: nodeview.View{
			Self: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Tuning: nodeview.Tuning{InlineBytes: 256 << 10, Heartbeat: 4 * ms, Grace: stamp.Second},
			Now: start, Mono: start,
		},
		Arenas: slab.Arenas{slab.NewOnHeap()}, Rand: rand.New(rand.NewPCG(1, 2)), Out: out,
		Budgets: Budgets{Window: Window{Headroom: 1 << 30}},
	}
	env.Init()
	s := New(env, 0)
	for j := range s.id.Members {
		s.id.Members[j] = wire.Member{Node: topology.MakeID(0, j+1), Inc: 1}
	}
	s.started, s.local().epoch = true, firstEpoch
	s.activate(start)
	return s, out
}

func TestARenewalRepeatsAWatermarkThatStandsStill(t *testing.T) {
	s, out := activeReplica()
	s.watermark[1] = start
	for range 2 { // the peer restarts between the two, and misses the first answer
		out.ships = nil
		s.Receive(topology.MakeID(0, 2), &wire.Subscribe{Origin: 1, Epoch: firstEpoch, Logs: wire.AllLogs, Until: stamp.Never})
		if s.Flush(); len(out.ships) != 1 || out.ships[0].Watermark != start {
			t.Fatalf("shipped %+v", out.ships)
		}
	}
}

func TestPeersHearOnlyOfAStableTimeThatARestartWouldKeep(t *testing.T) {
	s, out := activeReplica()
	s.stable = start
	if s.Tick(true); out.progress.Stable != 0 {
		t.Errorf("peers were told %d before the journal was", out.progress.Stable)
	}
	s.group.raiseClosed(s.journal.ceiling + 1)
	if s.Tick(true); out.progress.Stable != start {
		t.Errorf("peers were told %d, not %d", out.progress.Stable, start)
	}
}
