package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Values are packed before they enter the Node, and expanded before they leave it.

// Pack compresses the values that the Op writes, with the Node's Packer. Call it before each
// Submit, or never. It takes longer than the write itself, and so needs no lock on the Node.
func (op *Op) Pack(packer *pack.Packer, m *topology.Map) {
	one := func(key, value []byte) []byte {
		if !pack.Promising(value) {
			return nil
		}
		packer.Sample(keyspace.Hash(key), value, nodeCount(m))
		return packer.Pack(value)
	}
	switch {
	case (op.Kind == Set || op.Kind == Fill) && len(op.Keys) == 1:
		op.packed = one(op.Keys[0], op.Value)
	case op.Kind == Atomic:
		for i := range op.Changes {
			op.Changes[i].Packed = one(op.Changes[i].Key, op.Changes[i].Value)
		}
	}
}

// expansions holds expanded values until the next reset.
type expansions []byte

func (e *expansions) reset(keptBytes int) {
	if *e = (*e)[:0]; cap(*e) > keptBytes {
		*e = nil
	}
}

// expand reports false if a replica's values are damaged, or larger than it may send. Those
// of another region are not kept, since they may have to stay there.
func (n *core) expand(room *expansions, values []wire.Value, from topology.NodeID) bool {
	total := 0
	for i := range values {
		if v := &values[i]; v.Packed {
			value, err := n.env.Packer.Expand((*[]byte)(room), v.Bytes, from.Region() == n.home)
			if total += len(value); err != nil || total > keyspace.MaxReadBytes {
				return false
			}
			v.Bytes, v.Packed = value, false
		}
	}
	return true
}

func nodeCount(m *topology.Map) (nodes int) {
	for _, region := range &m.Regions {
		if region != nil {
			nodes += len(region.Nodes)
		}
	}
	return nodes
}
