package node

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Verdict says where on one node a token can get LOST.
type Verdict struct {
	// Everywhere is the error that every call gets, if there is one.
	Everywhere string                           `json:"everywhere,omitempty"`
	Shards     map[keyspace.Shard]recovery.Loss `json:"shards,omitempty"`
}

// Judge puts a token through the checks for LOST that a call would meet. It changes nothing.
func (n *Node) Judge(t token.Token) (v Verdict) {
	if err := n.gateway.Admit(&t); err != nil {
		if errors.Is(err, gateway.ErrLost) {
			v.Everywhere = err.Error()
		}
		return v
	}
	// No call meets more checks than a write that depends on the token's whole past.
	req := n.gateway.WriteAfter(&t)
	v.Shards = map[keyspace.Shard]recovery.Loss{}
	for _, s := range n.replicas {
		if loss, lost := s.Gate().WhyLost(req); lost {
			v.Shards[s.Shard()] = loss
		}
	}
	return v
}
