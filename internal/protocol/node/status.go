package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// Status is a Node's state at one moment.
type Status struct {
	Now stamp.Time `json:"now"`
	// Ready is true once the node is linked, its clock is agreed and every seat held is serving.
	Ready bool `json:"ready"`
	// Cut is the regional cut: other regions' writes are visible up to it.
	Cut   stamp.Vector `json:"cut"`
	Seats []SeatStatus `json:"seats"`
	// MemoryBytes is what counts against the limit, LogBytes among it.
	MemoryBytes int64 `json:"memory_bytes"`
	LogBytes    int64 `json:"log_bytes"`
	// Full says that writes to the node's shards are refused for want of memory.
	Full bool `json:"full"`
	// Round is how far apart the node's flushes are for want of processors, or zero.
	Round    stamp.Time `json:"round_microseconds"`
	Counters Counters   `json:"counters"`
}

// SeatStatus describes one seat.
type SeatStatus = replica.Status

// Counters only rise.
type Counters = replica.Counters

// Status describes the node for operators and the control plane.
func (n *Node) Status() Status {
	status := Status{
		Now: n.env.Now, Cut: n.env.Cut, MemoryBytes: n.used, LogBytes: n.logBytes, Full: n.env.Full, Counters: n.env.Counters,
		Ready: n.clock.Agreed() && n.Linked() && n.env.Map.Group(n.home, 0) != topology.Group{}, Round: n.flushGap,
	}
	for _, s := range n.seats {
		seat := s.Status()
		status.Seats = append(status.Seats, seat)
		holder := n.env.Map.Group(n.home, seat.Shard)[seat.Seat].Holder.Node
		if holder == n.env.Self && !seat.Serving && seat.State != "superseded" {
			status.Ready = false
		}
	}
	return status
}

// Degraded reports whether one of the node's groups has a seat out, so that
// the journal should be synced at once.
func (n *Node) Degraded() bool {
	for _, s := range n.seats {
		if s.Current() && s.LivePeers() < topology.Seats-1 {
			return true
		}
	}
	return false
}

// Held returns how many writes wait for other regions to keep up. They take no
// time from other work.
func (n *Node) Held() (writes int) {
	for _, s := range n.seats {
		writes += s.Held()
	}
	return writes
}
