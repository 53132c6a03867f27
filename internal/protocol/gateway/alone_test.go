package gateway

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology/topologytest"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// bench runs a Gateway with no node: its clock is right, and every replica has one value.
type bench struct {
	Local
	Clock
	Network
	gateway *Gateway
	// holds says that the gateway's own node has a replica, which answers from inside Ask.
	holds bool
	// asked is the other node that reply is to come from, or zero.
	asked topology.NodeID
	reply wire.Reply
	write wire.Request
	// inAsk is called after such an answer.
	inAsk func()
	// onAsk, unless nil, is shown each request.
	onAsk func(*wire.Request)
	// answerer makes requests of the frames, which go to askedTo.
	answerer usual.Answerer
	askedTo  topology.NodeID
}

func newBench(t *testing.T, holds bool) *bench {
	m := topologytest.OneGroup(t)
	view := &nodeview.View{Self: m.Regions[0].Nodes[0].ID, Map: m, Now: stamp.Second, Mono: MonoOrigin}
	view.Tuning = nodeview.Tuning{Heartbeat: 4 * ms, WriteWait: nodeview.ReadWait, Grace: 60 * stamp.Second}
	b := &bench{holds: holds, inAsk: func() {}, reply: wire.Reply{Values: []wire.Value{{Found: true, Bytes: []byte("455")}}}}
	b.gateway = New(Config{Env: view, Ledger: new(recovery.Ledger), Clock: b, Local: b, Network: b, Rand: rand.New(rand.NewPCG(1, 1))})
	b.gateway.Reroute(m.Shards)
	b.answerer.Init(b.gateway.Summary(), b)
	for _, other := range m.Regions[0].Nodes[1:] {
		b.gateway.LinkUp(other.ID)
	}
	return b
}

func (*bench) Agreed() bool                        { return true }
func (*bench) LatestAgo(ago stamp.Time) stamp.Time { return stamp.Second - ago }
func (*bench) Floor() (stamp.Time, bool)           { return 0, false }
func (b *bench) Mix(p mixed.Prefix)                { b.gateway.env.Mixed.Add(p) }
func (b *bench) Serving(keyspace.Shard) bool       { return b.holds }
func (b *bench) Ping(to topology.NodeID)           { b.gateway.Pinged(to) }

func (b *bench) Ask(to topology.NodeID, _ keyspace.Shard, req *wire.Request) {
	if b.onAsk != nil {
		b.onAsk(req)
	}
	if b.reply.ID = req.ID; to != b.gateway.env.Self {
		b.asked = to
		return
	}
	b.gateway.Reply(to, &b.reply)
	b.inAsk()
}

func (b *bench) Write(to topology.NodeID, shard keyspace.Shard, m *wire.UsualWrite) {
	m.SpellOut(&b.write)
	b.Ask(to, shard, &b.write)
}

func (b *bench) SendAsks(to topology.NodeID, frame []byte) {
	b.askedTo = to
	b.answerer.Take(b.gateway.env.Self, frame)
}

func (*bench) Replica(keyspace.Shard) usual.Replica     { return nil }
func (*bench) Served([]usual.Spot)                      {}
func (*bench) SendAnswers(topology.NodeID, *wire.Usual) {}

func (b *bench) Pass(_ topology.NodeID, shard keyspace.Shard, req *wire.Request) {
	b.Ask(b.askedTo, shard, req)
}

func (b *bench) run(op *Op) {
	b.gateway.Submit(op)
	b.gateway.FlushUsual()
	b.answerer.Answer()
	for b.gateway.Proceed(); b.asked != 0; b.gateway.Proceed() {
		from := b.asked
		b.asked = 0
		b.gateway.Reply(from, &b.reply)
	}
}

func TestNoOpEndsInsideAReplica(t *testing.T) {
	b, ended := newBench(t, true), false
	b.reply.Outcome = wire.TooLarge
	b.inAsk = func() {
		if ended {
			t.Error("Done was called before the replica had returned")
		}
	}
	op := &Op{Keys: [][]byte{[]byte("fare")}, Done: func(*Op) { ended = true }}
	if b.run(op); !ended || !errors.Is(op.Err, ErrTooLarge) {
		t.Errorf("ended is %v, with %v", ended, op.Err)
	}
}

func TestAReplicaMayReuseItsReplyAtOnce(t *testing.T) {
	b := newBench(t, true)
	b.inAsk = func() {
		clear(b.reply.Values[0].Bytes)
		clear(b.reply.Values)
	}
	op := &Op{Keys: [][]byte{[]byte("fare")}, Done: func(*Op) {}}
	if b.run(op); op.Err != nil || !op.Results[0].Found || string(op.Results[0].Value) != "455" {
		t.Errorf("got %+v, %v", op.Results, op.Err)
	}
}

func TestTheCommonCallsAllocateNothing(t *testing.T) {
	key := []byte("fare")
	for _, holds := range []bool{false, true} {
		for _, plain := range []bool{false, true} {
			b, calls, answered := newBench(t, holds), 0, 0
			op := &Op{Done: func(op *Op) {
				if op.Err == nil {
					answered++
				}
			}}
			allocs := testing.AllocsPerRun(100, func() {
				for _, kind := range []Kind{Get, Set, View, Del, Outbid} {
					op.Reset()
					op.Kind, op.Plain, op.Keys = kind, plain, append(op.Keys, key)
					b.run(op)
					calls++
				}
			})
			if allocs != 0 || answered != calls {
				t.Errorf("with a replica %v, and plain %v: %d of %d answered, and %v allocations", holds, plain, answered, calls, allocs)
			}
		}
	}
}

func TestEveryKindHasARow(t *testing.T) {
	for kind, row := range kinds {
		if row.blank == nil {
			t.Errorf("kind %d has none", kind)
		}
	}
}

// A message that is delivered before an upgrade and again after it must get one version.
func TestTheWritesKeepTheirNumbers(t *testing.T) {
	if got := []Kind{Set, Del, Atomic, Expire}; !slices.Equal(got, []Kind{1, 2, 9, 10}) {
		t.Errorf("they are %v", got)
	}
}
