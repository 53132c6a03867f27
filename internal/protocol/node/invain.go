package node

import "github.com/waypoint-cache/waypoint/internal/protocol/gateway"

// InVain is the gateway's, and is for after a Tick.
func (n *Node) InVain() *gateway.InVain { return n.gateway.InVain() }

// CountRefusals is the gateway's.
func (n *Node) CountRefusals(calls, writes, keysRead uint64) {
	n.busyAt = n.env.Mono
	n.gateway.CountRefusals(calls, writes, keysRead)
}
