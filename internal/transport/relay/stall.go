package relay

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// A relay sees that it cannot send to another long before its nodes' acknowledgements are overdue:
// the connection ends, or TCP delivers nothing. A machine that is only busy still acknowledges
// packets. The relay tells its nodes, and the one at the other end does the same.
const (
	// A connection has stalled once it has delivered nothing for undeliveredAfter, two trips and
	// hungSpans. TCP may hold back an acknowledgement for 40 ms or a trip.
	undeliveredAfter = 45 * time.Millisecond
	stallLookEvery   = 8 * time.Millisecond
)

// stall watches a connection's output.
type stall struct {
	delivered int64
	// since is the first look at which output waited, with no more delivered than now, or the last report.
	since time.Time
}

// look reports a stall, and again as long as it lasts: a trial may put a path back on a connection
// that still works one way.
func (s *stall) look(p socket.Progress, span time.Duration, now time.Time) bool {
	if p.Pending == 0 || p.Delivered != s.delivered {
		*s = stall{delivered: p.Delivered}
	}
	if p.Pending > 0 && s.since.IsZero() {
		s.since = now
	}
	stalled := p.Pending > 0 && now.Sub(s.since) > undeliveredAfter+2*p.Trip+hungSpans*span
	if stalled {
		s.since = now
	}
	return stalled
}

func (r *relay) watchMachines() {
	for ctxtime.Sleep(r.life, stallLookEvery) {
		r.mu.Lock()
		for _, m := range r.machines {
			// The clock is read first, so a pause of this process passes for no stall.
			if now := time.Now(); m.conn != nil && m.stall.look(m.conn.Progress(), r.pace.span, now) {
				r.reportStall(m)
			}
		}
		r.mu.Unlock()
	}
}

// reportStall tells the nodes that what they have sent to a machine may not arrive.
func (r *relay) reportStall(m *machine) {
	for id, g := range r.nodes {
		address := addressOf(0, id, introduction)
		g.out.Put(address[:], []byte(m.addr))
	}
	r.wakeGuests()
}

// avoid takes the paths to a machine off the relays. Trials go on, since they lose nothing.
func (l *Links) avoid(addr string) {
	for _, p := range l.paths {
		if p.addr == addr && p.way == relayed {
			l.leaveStalled(p)
			l.unsent = true
		}
	}
}
