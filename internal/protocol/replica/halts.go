package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (s *decisions) LostIn(r stamp.Region) stamp.Time { return s.gate.Loss(r).At }

func (s *decisions) RestoredAt() stamp.Time { return s.gate.Doubts.RestoredAt }

// HaltedAt returns the time of the loss after which the shard decides nothing until an operator says so, or zero.
// Felt says that it is known to have had calls to decide, or that some keys wait for an earlier home's loss.
// A start from copies is always felt, since nothing else tells the operator of it.
func (s *Replica) HaltedAt() (at stamp.Time, felt bool) {
	d := s.decisions.decider
	if d.Halted() {
		at, felt = d.LostAt(), d.InUse() || d.LostAt() == s.decisions.RestoredAt()
	}
	return at, felt || d.Bereft()
}

// Handover returns what the prefix whose scope is changing must take along from the shard. It is
// whole once the replica is Vacant.
func (s *Replica) Handover() topology.Handover {
	return s.decisions.decider.Handover(s.env.Scopes.Change.Prefix)
}
