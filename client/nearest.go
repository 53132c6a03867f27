package client

import (
	"slices"
	"time"
)

func farSlower(a, b time.Duration) bool { return a > 2*b+slowMargin }

// comparison belongs to the watcher.
type comparison struct {
	routes   *routes
	next     *server
	at       instant // of the last step
	pingedAt instant
	// streak counts comparisons in a row: up if the nearest was far slower, and down if it was about as quick.
	streak int
	moved  int // shares
}

// step judges the last PINGs, and sends the next if they could change anything.
func (m *comparison) step(r *routes, inUse bool, now instant) {
	nearest, pinged := r.servers[0], m.pingedAt == m.at
	m.at = now
	if r != m.routes || m.next == nil || m.next.away.Load() {
		m.routes, m.next, pinged = r, r.nextNearest(), false
	}
	if m.next == nil {
		return
	}
	if pinged && !nearest.down.Load() {
		m.judge(nearest.pingTrip(now), m.next.pingTrip(now))
	}
	for i, g := range append([]*route{r.any}, r.groups...) {
		favourite := 0
		if max(i-1, 0)%shares < m.moved {
			favourite = slices.Index(g.servers, m.next)
		}
		g.favourite.Store(int32(favourite))
	}
	calls, next := nearest.lanes[mainLane].trip.Load(), m.next.pong.Load()
	suspect := next > 0 && farSlower(calls, next) || calls > slowMargin && now-m.pingedAt > recheckAfter
	if m.moved > 0 || inUse && (suspect || m.streak > 0) {
		m.pingedAt = now
		nearest.conn(mainLane).ping(now)
		m.next.conn(mainLane).ping(now)
	}
}

func (m *comparison) judge(nearest, next time.Duration) {
	switch {
	case farSlower(nearest, next):
		m.streak = max(m.streak, 0) + 1
		if m.streak >= agreeing {
			m.moved = min(m.moved+1, shares)
		}
	case nearest < next+next/2+slowMargin/2:
		m.streak = min(m.streak, 0) - 1
		if -m.streak >= agreeing {
			m.moved = max(m.moved-1, 0)
		}
	default:
		m.streak = 0
	}
}

// nextNearest returns the best server to take the nearest one's calls, or nil. That is one on
// another machine if there is any, since the nodes of a machine are slow together.
func (r *routes) nextNearest() *server {
	for _, s := range r.servers[1:] {
		if !s.away.Load() {
			return s
		}
	}
	return nil
}

// pingTrip returns how long the server's last PING took, or has taken so far.
func (s *server) pingTrip(now instant) time.Duration {
	if c := s.lanes[mainLane].conn.Load(); c != nil {
		if at := c.pingAt.Load(); at != 0 {
			return max(s.pong.Load(), now-at)
		}
	}
	return s.pong.Load()
}
