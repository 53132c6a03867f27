package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// PingTimes adds up the round trips of this node's pings to one of its region. Pings
// share the link and the lock with calls, and go out even when no call does.
type PingTimes struct {
	Peer  topology.NodeID `json:"peer"`
	Count uint64          `json:"count"`
	Sum   stamp.Time      `json:"sum_microseconds"`
}

// timePing takes an answer's echo of when its ping was sent, which is zero if none was.
func (n *pings) timePing(from topology.NodeID, sent stamp.Time) {
	if sent != 0 && sent <= n.env.Mono {
		times := &n.peer(from).pingTimes
		times.Peer, times.Count, times.Sum = from, times.Count+1, times.Sum+n.env.Mono-sent
	}
}

func (n *pings) pingTimes() (all []PingTimes) {
	for _, p := range n.neighbours[:n.near] {
		if p.pingTimes.Count > 0 {
			all = append(all, p.pingTimes)
		}
	}
	return all
}
