package node

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// A gateway keeps timing each replica that it avoids, and on crowded machines that is many. A ping
// also carries the clock and all the news, and costs as much as several calls. An echo carries nothing.

// sound times a peer, by an echo if that has had a ping as lately as a neighbour would.
func (n *pings) sound(p *peer) {
	if p.id.Region() != n.home || p.pingedAt == 0 || n.env.Mono-p.pingedAt >= clock.Interval {
		n.ping(p)
		return
	}
	n.gateway.Pinged(p.id)
	n.send(p, 0, &wire.Echo{Sent: n.env.Mono})
}

func (n *pings) onEcho(from *peer, m *wire.Echo) {
	if !m.Back {
		m.Back = true
		n.send(from, 0, m)
	} else if from.id.Region() == n.home {
		n.timePing(from.id, m.Sent)
		n.gateway.Ponged(from.id, &wire.Ping{Sent: uint64(m.Sent)})
	}
}
