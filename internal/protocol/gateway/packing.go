package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Values are packed before they enter the Node, and expanded before they leave it.

// Pack compresses the values that the Op writes, with the Node's Packer. Call it before each
// Submit, or never. It takes longer than the write itself, and so needs no lock on the Node.
func (op *Op) Pack(packer *pack.Packer, scopes *topology.Scopes) {
	one := func(key, value []byte) []byte {
		if !pack.Promising(value) {
			return nil
		}
		op.compressible = true
		return packer.Pack(value, pack.Audience(scopes.Of(key)))
	}
	if !op.is(writes) {
		return
	}
	if op.is(oneKey) && len(op.Keys) == 1 {
		op.packed = one(op.Keys[0], op.Value)
	}
	for i := range op.Changes {
		op.Changes[i].Packed = one(op.Changes[i].Key, op.Changes[i].Value)
	}
}

// vetPacked returns the packed form in which a value is to be written, or nil, and trains on it.
// A dictionary has fragments of values, so it stays in their regions: only they train it, and
// it packs nothing for others, though Pack went by an older table of scopes.
func (g *Gateway) vetPacked(op *Op, key, value, packed []byte) []byte {
	if !op.compressible || !pack.Promising(value) {
		return nil
	}
	set, nodes := g.env.Scopes.Of(key), 0
	if set.Has(g.home) {
		for r := range g.env.Map.LiveIn(set) {
			nodes += len(g.env.Map.Regions[r].Nodes)
		}
		g.packer.Sample(keyspace.Hash(key), value, pack.Audience(set), nodes)
	}
	if !g.packer.Suits(packed, pack.Audience(set)) {
		return nil
	}
	return packed
}

// expansions holds expanded values until the next reset.
type expansions []byte

func (e *expansions) reset(keptBytes int) {
	*e = (*e)[:0]
	if cap(*e) > keptBytes {
		*e = nil
	}
}

// ExpandReply leaves m with values that are good until the next call.
func (g *Gateway) ExpandReply(m *wire.Reply) bool {
	g.expanded.reset(pack.MaxBytes)
	return usual.Expand(g.packer, (*[]byte)(&g.expanded), m.Values)
}
