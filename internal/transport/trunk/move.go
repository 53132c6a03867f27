package trunk

import (
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// A cut may be a firewall's restart, after which every lane is dead. Finding that out takes a
// round trip, and handshakes would then leave no time for a backlog. So as a cut ends, the trunk
// pings a few lanes, and behind those pings dials a connection for each held lane. If the
// connections overtake the pings, the held lanes move onto them, TLS and all. Otherwise they are
// closed unused. See journal/decisions/repair/forgotten-lanes.md.

// prepareMoves sends the pings and starts the dials. It reports false if too few lanes could move.
func (t *Trunk) prepareMoves(now time.Duration) bool {
	var witnesses, held []*lane
	for _, l := range t.lanes {
		if l.usable() && len(witnesses) < workingLanes {
			witnesses = append(witnesses, l)
		} else if l.held && l.fresh() && l.conn.Secured() {
			held = append(held, l)
		}
	}
	if len(witnesses) < workingLanes || len(held) < workingLanes+2*t.wish()/volleyShare {
		return false
	}
	for _, l := range witnesses {
		t.ping(l, now)
	}
	// A lane can move only if neither end has written to it, and the peer may use the first few.
	// Each end moves every other one.
	theirs := func(l *lane) bool { return (l.rank&1 == 0) == t.fills }
	grace := t.path.rtt / overtakeShare
	for i, l := range slices.DeleteFunc(held[workingLanes:], theirs) {
		go t.move(l.conn, witnesses, grace+time.Duration(i)*openEvery)
	}
	return true
}

// move dials, waits so long, and moves old onto the connection if the witnesses' pings are lost.
func (t *Trunk) move(old *socket.Conn, witnesses []*lane, wait time.Duration) {
	c, rtt, err := t.connect(t.life, connectTimeout)
	if err != nil {
		return
	}
	time.Sleep(wait)
	t.mu.Lock()
	p := &t.path
	answered := func(w *lane) bool { return !w.closed && w.conn.Progress().Silence < rtt } // some firewalls reset
	if p.doubtedAt != 0 && !p.overtaken && !slices.ContainsFunc(witnesses, answered) {
		p.confirmed, p.overtaken = true, true
	}
	overtaken := p.overtaken
	t.mu.Unlock()
	if overtaken && c.MoveFrom(old) {
		t.greet(c, rtt, func() {})
	} else {
		c.Abort()
	}
}

// awaitsAhead reports whether l should get no second flight yet. After a move, the lanes that the
// peer has moved come half a round trip behind ours. Their first flight is sooner than our
// second, and their own second would be too late.
func (p *path) awaitsAhead(l *lane, now time.Duration) bool {
	return p.overtaken && (now < p.resumedAt+p.rtt*7/8 || l.madeAt > p.resumedAt+p.rtt*2/5)
}

// moving reports whether a backlog has just been put on moved lanes. It then needs every new lane, at once.
func (p *path) moving(now time.Duration) bool { return p.overtaken && now < p.resumedAt+p.rtt*3/2 }
