package host

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Spot returns where key lives, and whether a LocalRead at it is worth trying.
func (h *Host) Spot(key []byte) (node.Spot, bool) {
	held := *h.held.Load()
	shard := keyspace.ShardOf(key, len(held))
	if !held[shard] {
		return node.Spot{}, false
	}
	return node.Spot{Hash: keyspace.Hash(key), Shard: shard}, true
}

// noteReplicas records which shards the map gives this node, for Spot.
func (h *Host) noteReplicas() {
	m := h.Map()
	held := make([]bool, m.Shards)
	for shard := range held {
		_, _, mine := m.Group(h.ID().Region(), keyspace.Shard(shard)).Find(h.ID())
		held[shard] = mine
	}
	h.held.Store(&held)
}

// LocalRead lends the node to read, for calls of its LocalRead and Warm alone, unless
// it has stopped. What read finds may be shown to a client at once.
func (h *Host) LocalRead(read func(*node.Node)) {
	h.lock()
	defer h.mu.Unlock()
	if !h.stopped && h.node.JournalDue() {
		h.writeJournal()
	}
	if !h.stopped {
		read(h.node)
		h.setTimer()
	}
}
