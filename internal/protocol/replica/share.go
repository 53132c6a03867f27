package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How three direct streams share a large backlog. A connection carries only so much in
// a round trip, so each shard's backlog crosses on one direct stream, and the shards are
// spread over the three. The other two stand by, and their replicas take it from
// the peer that gets it. They send it after all if those replicas make no headway.

// carrier returns the direct stream that takes the shard's backlog to sub's region: the
// first in the shard's order that has both its ends. The shards of a broken direct stream
// are spread over the other two.
func (s *streams) carrier(sub *subscription) int {
	const n = topology.Replicas
	broken := s.neighbours.absent() | sub.absent
	stride := 1 + int(s.shard)/n%2
	for j := int(s.shard) % n; j != s.id.Replica; j = (j + stride) % n {
		if broken&(1<<j) == 0 {
			return j
		}
	}
	return s.id.Replica
}

// standsBy reports whether a direct stream should leave what it lacks to another.
func (s *streams) standsBy(sub *subscription, lacking *[topology.Replicas][]mvcc.Raw) bool {
	if s.env.Mono >= sub.standbyTill || !s.direct(sub) || s.carrier(sub) == s.id.Replica {
		return false
	}
	if !sub.standing && s.receiverIsTheLimit(sub.node) {
		return false
	}
	// Its peers may be waiting for the very replica that has copied from here.
	if s.copySource.copiedBy(sub.node) {
		return false
	}
	var bytes int64
	for j, entries := range lacking {
		if l := &s.local().logs[j]; len(entries) > 0 && entries[0].From() <= sub.missedTill {
			bytes += l.bytes * int64(len(entries)) / int64(len(l.entries))
		}
	}
	return bytes > s.env.ShareBytes || bytes > 0 && sub.standing
}

// receiverIsTheLimit reports whether a backlog waits for its receiver's processors, rather
// than for the link or for the sender's. Passing it on would then only give the receiver
// more to do. A region that was cut off owes all the others a backlog, and is their limit.
// See journal/decisions/repair/healing-on-sixty-machines.md.
func (s *streams) receiverIsTheLimit(to topology.NodeID) bool {
	var owed int64
	for r := range s.remotes {
		if s.env.Map.Live(r) && s.watermark[s.home]-s.origins[r].reach > strainedAt {
			owed++
		}
	}
	grant, share := s.env.Repair.Link(to).Rate, s.env.Repair.Share.Rate
	senderIsSlower := share != 0 && grant*owed > 2*share
	return grant != 0 && grant < coldLinkRate && !senderIsSlower
}

// tellUnfed speaks for the counterparts that are absent when a partition heals. Their
// replicas here would wait for them, while the regional cut went on without.
func (s *streams) tellUnfed(sub *subscription) {
	if sub.absent == 0 || s.env.Mono >= sub.standbyTill || !s.direct(sub) {
		return
	}
	r := sub.node.Region()
	for _, j := range s.others() {
		if sub.absent&(1<<j) != 0 {
			s.send(s.id.Members[j].Node, &wire.Append{Origin: r, Epoch: s.origins[r].epoch, Standby: true})
		}
	}
}
