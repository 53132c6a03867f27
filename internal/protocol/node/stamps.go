package node

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// issueStamp dates a message just above its sender's token, which it first moves on. So the message
// lies above the sender's past, and below every write and message that has the new token in its past.
func (n *entry) issueStamp(op *Op) {
	t := &op.Token
	t.Now = max(t.Now+1, n.env.Now)
	name := keyspace.Hash(fmt.Append(nil, n.chosenIDs.next(n.env.Now).Rand))
	op.Stamp = token.MessageStamp{Cluster: t.Cluster, Time: t.Now + 1, Name: name}
	n.finish(op, nil)
}

// SetStep gives a write the ID of a message's step.
func (op *Op) SetStep(m token.MessageStamp, step int) {
	const stepAndGap = (1<<(mvcc.StepBits+1) - 1) << (stepShift - 1)
	op.ID, op.FixedVersion = stamp.Version{Time: m.Time, Rand: m.Name&^stepAndGap | uint64(step)<<stepShift}, true
}
