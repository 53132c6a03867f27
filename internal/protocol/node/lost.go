package node

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// How LOST names its cause.

func lostBecause(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errLost, fmt.Sprintf(format, args...))
}

func (n *admission) lostInShard(shard keyspace.Shard, reply *wire.Reply) error {
	loss := replica.LossIn(reply)
	return lostBecause("shard %d %s", shard, loss.Describe(n.regionName(loss.Origin)))
}

// lostInRetirement names the first sealed region whose end the past exceeds.
func (n *admission) lostInRetirement(past *stamp.Vector) error {
	for r := range stamp.Region(stamp.MaxRegions) {
		if n.env.Sealed&(1<<r) != 0 && past[r] > n.env.Final[r] {
			return lostBecause("region %s was retired, and all shards lost its writes after %s", n.regionName(r), replica.Date(n.env.Final[r]))
		}
	}
	return errLost
}

func lostInRestore(t *token.Token) error {
	return lostBecause("no node has a record of the token's history, last used at %s; disks were restored from a backup, or a region was retired",
		replica.Date(t.Now))
}

func lostInOldRestart(t *token.Token) error {
	return lostBecause("the token was last used at %s, before more restarts than the cluster remembers", replica.Date(t.Now))
}

func (n *admission) lostBeforeEra() error {
	return lostBecause("the token is ahead of the clock, which began again with the data loss of %s", replica.Date(n.env.Era))
}

// Verdict says where on one node a token can get LOST.
type Verdict struct {
	// Everywhere is the error that every call gets, if there is one.
	Everywhere string                          `json:"everywhere,omitempty"`
	Shards     map[keyspace.Shard]replica.Loss `json:"shards,omitempty"`
}

// Judge puts a token through the checks for LOST that a call would meet. It changes nothing.
func (n *admission) Judge(t token.Token) (v Verdict) {
	if err := n.Admit(&t); err != nil {
		if errors.Is(err, ErrLost) {
			v.Everywhere = err.Error()
		}
		return v
	}
	// No call meets more checks than a write that depends on the token's whole past.
	req := wire.Request{Verb: wire.Write}
	n.requestFor(&t, nil, &req)
	req.Cut = t.Past()
	v.Shards = map[keyspace.Shard]replica.Loss{}
	for _, s := range n.replicas {
		if loss, lost := s.WhyLost(&req); lost {
			v.Shards[s.Shard()] = loss
		}
	}
	return v
}
