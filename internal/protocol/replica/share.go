package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How three planes share a large backlog. A connection carries only so much in
// a round trip, so each shard's backlog crosses on one plane, and the shards are
// spread over the three. The other two stand by, and their replicas take it from
// the peer that gets it. They send it after all if those replicas make no headway.

// standbyFor is how long a plane waits for news of headway: the longest round
// trip, and the time between two reports of it.
const standbyFor = maxTrip + 2*renewEvery

// standsBy reports whether a plane should leave what it lacks to another.
func (s *Replica) standsBy(sub *subscription, lacking *[topology.Replicas][]*mvcc.Entry) bool {
	carrier := int(s.shard) % topology.Replicas
	if s.env.Mono >= sub.standbyTill || carrier == s.id.Replica || s.env.Mono-s.peers[carrier].heard > silence || !s.direct(sub) {
		return false
	}
	// Its peers may be waiting for the very replica that has copied from here.
	if s.copiedBy(sub.node) {
		return false
	}
	var bytes int64
	for j, entries := range lacking {
		if l := &s.local().logs[j]; len(entries) > 0 && entries[0].From <= sub.missedTill {
			bytes += l.bytes * int64(len(entries)) / int64(len(l.entries))
		}
	}
	return bytes > s.env.ShareBytes || bytes > 0 && sub.standing
}

// takeFromCarrier subscribes to the peer that gets region r's backlog, and
// reports whether this replica's plane stands by.
func (s *Replica) takeFromCarrier(r stamp.Region) bool {
	f := &s.origins[r].repairing
	if s.env.Mono-f.standbyAt > silence {
		return false
	}
	if helper, best := s.bestPeer(r); best > s.watermark[r] || s.env.Mono-f.peerFedAt < silence {
		s.askHelp(&f.near, helper, r, stamp.Never, 0)
	}
	return true
}
