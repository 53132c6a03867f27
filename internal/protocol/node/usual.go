package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// How the frames of package usual come and go. Those of the node to itself take no link.

type usualFrames struct {
	answerer usual.Answerer
	asks     wire.Usual
}

func (n *Node) onUsual(from topology.NodeID, m *wire.Usual) error {
	var sound bool
	if m.Answers {
		sound = n.gateway.TakeAnswers(from, m.Frame)
	} else if sound = from.Region() == n.home && n.answerer.Take(from, m.Frame); n.answerer.Full() {
		n.answerer.Answer()
	}
	if !sound {
		return fmt.Errorf("%w: %T", wire.ErrMalformed, m)
	}
	return nil
}

func (n *Node) usualDue() bool {
	return n.gateway.UsualDue() || n.answerer.Loaded() || n.gateway.PollDue()
}

// flushUsual comes before the replicas' flush, which then has what these reads need of peers.
func (n *Node) flushUsual() {
	for n.usualDue() {
		n.gateway.FlushUsual()
		n.gateway.FlushPoll()
		if n.answerer.Loaded() {
			n.answerer.Answer()
		}
		n.proceed()
	}
}

func (n *gatewayNetwork) SendAsks(to topology.NodeID, frame []byte) {
	if to == n.env.Self {
		n.answerer.Take(to, frame)
	} else {
		n.asks.Frame = frame
		n.send(n.peer(to), 0, &n.asks)
	}
}

// answering is the Node as a usual.Node.
type answering Node

func (n *answering) Replica(shard keyspace.Shard) usual.Replica {
	if int(shard) >= len(n.replicaOf) || n.replicaOf[shard] == nil {
		return nil
	}
	return n.replicaOf[shard]
}

func (n *answering) Served(spots []usual.Spot) {
	n.busyAt = n.env.Mono
	n.pacing.served += uint64(len(spots))
	for i := 0; n.evicts && i < len(spots); i++ {
		n.env.Reclaimer.Touch(spots[i].Hash)
	}
}

func (n *answering) Pass(from topology.NodeID, shard keyspace.Shard, req *wire.Request) {
	if n.Replica(shard) == nil {
		n.env.Out.Reply(from, &wire.Reply{ID: req.ID, Outcome: wire.Elsewhere})
	} else {
		(*Node)(n).serve(from, shard, req)
	}
}

func (n *answering) SendAnswers(to topology.NodeID, m *wire.Usual) {
	if to == n.env.Self {
		n.gateway.TakeAnswers(to, m.Frame)
	} else {
		n.send(n.peer(to), 0, m)
	}
}
