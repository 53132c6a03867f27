package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// sink is an Outbox that encodes what it is sent.
type sink struct {
	shipments
	out wire.Writer
}

func (o *sink) Send(_ topology.NodeID, shard keyspace.Shard, m wire.Message) { o.out.Put(shard, m) }

// BenchmarkReplicatedWrite times an entry's whole stay at a replica in one of six
// regions: it is decoded, journalled, stored, settled and trimmed, and one in
// six is streamed to five regions. Values average 300 B, over 200,000 keys.
func BenchmarkReplicatedWrite(b *testing.B) {
	const regions, perRun, interval = 6, 2, 12 * ms
	out, arena := &sink{}, slab.New()
	defer arena.Close()
	env := &Env{
		View: nodeview.View{
			Self: topology.MakeID(0, 1), Map: &topology.Map{Shards: 1}, Now: 1e15,
			Tuning: nodeview.Tuning{Stream: interval, Grace: 60 * stamp.Second, CompactAfter: stamp.Second, BacklogStep: 128},
		},
		Arenas: slab.Arenas{arena}, Out: out, Rand: rand.New(rand.NewPCG(1, 2)),
		Budgets: Budgets{LogBytes: 1 << 20},
	}
	env.Init()
	s := New(env, 0)
	s.started, s.phase = true, wire.Active
	for r := range stamp.Region(regions - 1) {
		s.streams.subs = append(s.streams.subs, subscription{node: topology.MakeID(r+1, 1), origin: 1, logs: wire.AllLogs, until: stamp.Never})
	}
	keys, value := make([][]byte, 200_000), make([]byte, 600)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "fare:%d", i)
	}
	var frames wire.Writer
	var reader wire.Reader
	var spent time.Duration
	entries := make([]*mvcc.Entry, perRun*topology.Replicas)
	for i := range entries {
		entries[i] = new(mvcc.Entry)
	}
	ballast := make([]byte, 32<<20) // as a node has
	for seq := uint64(0); b.Loop(); seq += perRun {

		env.Now, env.Mono = env.Now+interval, env.Mono+interval
		for r := range stamp.Region(regions) {
			m := wire.Append{Origin: r + 1, Epoch: firstEpoch, Watermark: env.Now}
			for i, e := range entries {
				*e = mvcc.Entry{From: env.Now, Safe: env.Now, Deps: env.Cut, Seq: seq + uint64(i%perRun) + 1, Key: keys[env.Rand.IntN(len(keys))]}
				e.Version, e.Value = stamp.Version{Time: env.Now}, value[:env.Rand.IntN(len(value))]
			}
			for j := range m.Runs {
				m.Runs[j] = wire.RunOf(seq, seq+perRun, entries[j*perRun:][:perRun]...)
			}
			frames.Put(0, &m)
			env.Cut[r+1] = env.Now - 100*ms
		}
		began := time.Now()
		for batch := frames.Take(); len(batch) > 0; {
			_, m, rest, err := reader.Next(batch)
			if batch = rest; err != nil {
				b.Fatal(err)
			}
			s.Receive(topology.MakeID(m.(*wire.Append).Origin, 1), m)
		}
		s.upkeep.tick()
		s.streams.farDue = true
		s.streams.flush()
		out.out.Take()
		env.Journal.Take()
		spent += time.Since(began)
	}
	if _, unsettled, _ := s.store.Sizes(); env.Counters.Taken != uint64(b.N*regions*len(entries)) || unsettled > 2000 {
		b.Fatalf("%d entries were taken, and %d have not settled", env.Counters.Taken, unsettled)
	}
	runtime.KeepAlive(ballast)
	b.ReportMetric(float64(spent.Nanoseconds())/float64(env.Counters.Taken), "ns/entry")
}
