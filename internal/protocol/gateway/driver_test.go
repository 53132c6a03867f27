package gateway_test

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

type noLinks struct{}

func (noLinks) Open(topology.NodeID)                {}
func (noLinks) Send(topology.NodeID, []byte) []byte { return nil }
func (noLinks) Unread(topology.NodeID) int          { return 0 }
func (noLinks) Queued(topology.NodeID) int          { return 0 }

func init() {
	gateway.NewDriver = func(id topology.NodeID, m *topology.Map) gateway.Driver {
		return node.New(node.Config{ID: id, Map: m, Arenas: slab.Arenas{slab.NewOnHeap()}, MemoryLimit: 1 << 20}, noLinks{})
	}
}
