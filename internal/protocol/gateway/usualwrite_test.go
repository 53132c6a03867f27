package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func usualSet(done func(*Op)) *Op {
	return &Op{Kind: Set, Keys: [][]byte{[]byte("fare")}, Value: []byte("455"), TTL: stamp.Second, ID: stamp.Version{Time: stamp.Second, Rand: 7}, Done: done}
}

func TestAUsualWriteAllocatesNothingAndLeavesNothingBehind(t *testing.T) {
	b, answered := newBench(t, false), 0
	op := usualSet(func(op *Op) {
		if op.Err == nil && op.short && len(op.Token.Recent()) == 1 {
			answered++
		}
	})
	want, line := *op, new(Line)
	allocs := testing.AllocsPerRun(9, func() {
		op.Kind, op.Keys, op.Value, op.TTL, op.ID, op.Line = Set, want.Keys, want.Value, want.TTL, want.ID, line
		b.gateway.Submit(op)
		b.gateway.Ack(b.asked, &wire.Ack{ID: b.reply.ID, Safe: stamp.Second + 1})
		op.Reset()
	})
	if allocs != 0 || answered != 10 || b.gateway.InFlight() != 0 {
		t.Errorf("%d of 10 were answered, with %v allocations, and %d are in flight", answered, allocs, b.gateway.InFlight())
	}
	op.Keys, op.Done, op.slot, op.round = nil, nil, 0, 0
	if !reflect.DeepEqual(op, &Op{}) {
		t.Errorf("Reset has left %+v", op)
	}
}

// OOM says that nothing was written, which only the first replica can tell of the first copy.
func TestAWriteThatIsSpeltOutKnowsOfItsFirstCopy(t *testing.T) {
	for name, last := range map[string]struct {
		answer func(g *Gateway, first topology.NodeID, id uint64)
		want   error
	}{
		"made": {func(g *Gateway, first topology.NodeID, id uint64) {
			g.Ack(first, &wire.Ack{ID: id, Safe: stamp.Second})
		}, nil},
		"refused": {func(g *Gateway, first topology.NodeID, id uint64) {
			g.Reply(first, &wire.Reply{ID: id, Outcome: wire.Full})
		}, ErrOOM},
	} {
		b, ended := newBench(t, false), false
		g, op := b.gateway, usualSet(func(*Op) { ended = true })
		g.Submit(op)
		first, id := b.asked, b.reply.ID
		g.env.Mono += 10 * ms
		g.Tick(0)
		if g.Proceed(); b.asked == first || b.reply.ID != id {
			t.Fatalf("%s: it was not hedged", name)
		}
		g.Reply(b.asked, &wire.Reply{ID: id, Outcome: wire.Full})
		if g.Proceed(); ended {
			t.Fatalf("%s: it ended with %v, while its first copy was out", name, op.Err)
		}
		last.answer(g, first, id)
		if g.Proceed(); !ended || !errors.Is(op.Err, last.want) {
			t.Errorf("%s: ended is %t, with %v", name, ended, op.Err)
		}
	}
}

// The long path is the reference: both must ask the same of the replica, and give the same token.
func TestUsualWritesAreAsOnTheLongPath(t *testing.T) {
	dice, short := rand.New(rand.NewPCG(1, 2)), 0
	near := func(span stamp.Time) stamp.Time {
		return stamp.Second - span + stamp.Time(dice.Int64N(int64(span+span/4)))
	}
	for range 5000 {
		op := usualSet(func(*Op) {})
		op.Kind, op.ID.Time, op.TTL = []Kind{Set, Del}[dice.IntN(2)], near(1200*ms), stamp.Time(dice.IntN(3))*300*ms
		op.Follows = stamp.Time(dice.IntN(2)) * near(500*ms)
		if dice.IntN(3) == 0 {
			op.ID, op.SideBySide, op.Pauses = stamp.Version{}, dice.IntN(4) > 0, uint32(dice.IntN(3))
			op.Queued, op.ArrivedBy = stamp.Time(dice.IntN(4)/3)*50*ms, stamp.Time(dice.IntN(3))*-8*ms
		}
		if op.Kind == Del {
			op.Value, op.TTL = nil, 0
		}
		if dice.IntN(8) > 0 {
			op.Token = token.Token{Cluster: newBench(t, false).gateway.env.Map.Cluster, Now: max(near(1100*ms), 0), Values: dice.IntN(2) == 0}
			op.Token.Saw(&stamp.Vector{near(100 * ms)}, 0)
			for range dice.IntN(token.MaxRecent + 1) {
				op.Token.Wrote(token.Write{Safe: near(40 * ms), Tag: uint16(dice.IntN(4))})
			}
		}
		var asked [2]wire.Request
		var ended [2]Op
		var mixed [2]int
		for path := range asked {
			b, op := newBench(t, false), *op
			g := b.gateway
			if g.Summarize(); path == 1 {
				g.outages[9] = new(outage) // of no shard that there is
			}
			b.onAsk = func(req *wire.Request) { asked[path] = *req }
			g.Submit(&op)
			if g.Proceed(); asked[path].Verb == wire.Write {
				g.Ack(b.asked, &wire.Ack{ID: b.reply.ID, Safe: stamp.Second + 20*ms, Replica: 2})
				g.Proceed()
			}
			short += int(g.counts.UsualWrites)
			asked[path].ID, asked[path].Now, asked[path].Read = 0, 0, wire.ReadArgs{} // a write needs none of these
			ended[path], mixed[path] = op, g.env.Mixed.Len()
		}
		a, b := &ended[0], &ended[1]
		if !reflect.DeepEqual(asked[0], asked[1]) || a.Token != b.Token || a.Version() != b.Version() || fmt.Sprint(a.Err) != fmt.Sprint(b.Err) || mixed[0] != mixed[1] {
			t.Fatalf("the short path asked %+v\nand gave %+v, %v;\nthe long one asked %+v\nand gave %+v, %v", asked[0], a.Token, a.Err, asked[1], b.Token, b.Err)
		}
	}
	if short < 500 {
		t.Errorf("only %d writes took the short path", short)
	}
}
