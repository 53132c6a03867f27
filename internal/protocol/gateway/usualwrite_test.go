package gateway

import (
	"errors"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
