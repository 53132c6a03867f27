package gateway

import (
	"bytes"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

func TestALargeAtomicWriteHasNoCopyWhileItIsHeld(t *testing.T) {
	g := newBench(t, false).gateway
	g.large.bytes = g.largeBudget()
	fare, hold := Change{Key: []byte("fare"), Value: bytes.Repeat([]byte("455"), largeBytes)}, Change{Key: []byte("hold"), Value: []byte("12A")}
	op := &Op{Kind: Atomic, Plain: true, Changes: []Change{{Key: hold.Key, Value: []byte("9F")}, hold, fare}, Done: func(*Op) {}}
	g.Submit(op)
	c := op.command.(*atomic)
	if op.started || c.atomicWrite != nil {
		t.Fatalf("started is %v, and having a copy is %v", op.started, c.atomicWrite != nil)
	}
	g.large.bytes = 0
	if g.begin(op); !op.started || !bytes.Equal(c.commit, wire.EncodeChanges([]Change{fare, hold})) {
		t.Errorf("started is %v, held for %v, or the commit record is wrong", op.started, op.heldFor)
	}
}
