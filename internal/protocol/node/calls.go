package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The node's own clients reach it through its gateway.

// Gateway returns it, for questions. Calls go through Submit.
func (n *Node) Gateway() *gateway.Gateway { return n.gateway }

// Submit starts an operation.
func (n *Node) Submit(op *gateway.Op) {
	n.busyAt = n.env.Mono
	n.gateway.Submit(op)
	n.proceed()
}

// proceed takes every call as far as it can go now. It ends each method that may have moved one.
func (n *Node) proceed() {
	for {
		n.gateway.Proceed()
		if n.gather(); !n.gateway.CanProceed() {
			return
		}
	}
}

// Admit checks a token as Submit would, and begins its session if it is new.
func (n *Node) Admit(t *token.Token) error { return n.gateway.Admit(t) }

// Mark returns this region's mark.
func (n *Node) Mark() (token.Mark, error) { return n.gateway.Mark() }

// CutOff reports whether the node has lately heard from no other zone of its region.
func (n *Node) CutOff() bool { return n.gateway.CutOff() }

// Pauses returns a number, never zero, that rises whenever the node has stood still.
func (n *Node) Pauses() uint32 { return n.gateway.Pauses() }

// Stalled returns for how long the node has stood still, in all.
func (n *Node) Stalled() stamp.Time { return n.gateway.Stalled() }

// gatewayNetwork is the Node as the carrier of its gateway's messages.
type gatewayNetwork Node

func (n *gatewayNetwork) Open(to topology.NodeID) { n.open(n.peer(to)) }

func (n *gatewayNetwork) Ask(to topology.NodeID, shard keyspace.Shard, req *wire.Request) {
	if to == n.env.Self {
		n.replicaOf[shard].Serve(to, req)
	} else {
		n.send(n.peer(to), shard, req)
	}
}

func (n *gatewayNetwork) Ping(to topology.NodeID) { n.sound(n.peer(to)) }

func (n *gatewayNetwork) AskForCut(to topology.NodeID) { n.sendCut(to, true) }

func (n *gatewayNetwork) AskTheTime(since stamp.Time) {
	for _, p := range n.neighbours[:n.near] {
		if p.pingedAt < since && n.env.Mono-p.pingedAt >= n.env.Tuning.Heartbeat {
			n.ping(p)
		}
	}
}
