package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// How a token's Values follows dependencies: a write leaves it on its keys' prefixes, and a read
// takes it from there. See package mixed.

// mixPrefixes must be called before any part of a write is sent.
func (g *Gateway) mixPrefixes(op *Op) {
	if !op.is(writes) || !op.Token.Values && !g.meetsValues(op) {
		return
	}
	if op.Kind == Decide && !keycmd.Writes(op.Value) { // later readers of its key learn nothing from it
		return
	}
	for _, key := range op.Keys {
		if !g.env.Mixed.Has(key) {
			g.network.Mix(mixed.PrefixOf(key))
		}
	}
}

// meetsValues reports whether an Op's keys may put a value that only the cache has in its session's past.
func (g *Gateway) meetsValues(op *Op) bool {
	if op.Kind == Scan {
		return g.knowsOfValues()
	}
	looks := op.Plain || op.is(reads|undated|forWrites)
	return op.writesValue() || looks && slices.ContainsFunc(op.Keys, g.env.Mixed.Has)
}

// knowsOfValues judges a call whose replies may cover the writes of any key.
func (g *Gateway) knowsOfValues() bool { return g.env.Mixed.Len() > 0 }

func (op *Op) writesValue() bool {
	switch op.Kind {
	case Set:
		return op.Revision == 0 && !keyspace.OfGroup(op.Keys[0]) // a generation is no value
	case Fill:
		return op.Ticket.Written
	case Atomic:
		return slices.ContainsFunc(op.Changes, func(ch Change) bool { return !ch.Delete && ch.Retimes == nil })
	default:
		return op.Kind == Decide
	}
}
