package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A request is copied only to a node that is quicker than the wait so far. Links keep their order, so a
// ping that leaves with the first copy measures the very queue that the next would join, while it grows.
//
// So the further behind a node is, the fewer copies it gets, and where all are behind there are none.
// That matters most when a crash has left a starved node in every quorum: the calls that wait for
// its reports would otherwise queue in front of them. See journal/bugs/recovery/a-kill-at-the-peak.md.

// lag is what pings say of how far behind a node is.
type lag struct {
	// pingedAt is when the last ping left, and owedSince the first that has no answer, or zero.
	pingedAt, owedSince stamp.Time
	// pingTrip is that of the last answer, which came at pongAt.
	pingTrip, pongAt stamp.Time
	// lateAt is when an answer last took over shortLag, and lateTrip about the longest of those lately.
	lateAt, lateTrip stamp.Time
}

// A ping's trip stands for pingLasts times its length.
const pingLasts = 4

func (l *lag) pinged(now stamp.Time) {
	if l.pingedAt = now; l.owedSince == 0 {
		l.owedSince = now
	}
}

func (l *lag) ponged(sent, now stamp.Time) {
	l.pingTrip, l.pongAt, l.owedSince = now-sent, now, 0
	if now-l.lateAt >= slowFor {
		l.lateTrip = 0
	}
	if l.pingTrip > shortLag {
		l.lateAt, l.lateTrip = now, max(l.pingTrip, l.lateTrip-l.lateTrip/8)
	}
	if sent < l.pingedAt {
		l.owedSince = l.pingedAt
	}
}

// behind returns about how long an answer would take at least.
func (l *lag) behind(now stamp.Time) (by stamp.Time) {
	if now-l.pongAt < pingLasts*l.pingTrip {
		by = l.pingTrip
	}
	if l.owedSince != 0 {
		by = max(by, now-l.owedSince)
	}
	return by
}

// answersWithin reports whether a node is likely to, and sees that the next caller will know.
func (g *Gateway) answersWithin(to *peer, limit stamp.Time) bool {
	if to == g.self {
		return true
	}
	if to.owedSince == 0 && g.env.Mono-to.pingedAt >= max(limit, 2*to.pingTrip, restPing) {
		g.network.Ping(to.id)
	}
	return to.behind(g.env.Mono) <= limit
}

// isWorthACopy reports whether the next replica would probably answer before the one that has a part.
// A write or a read that is held takes it two trips, since it must hear from a peer too.
func (g *Gateway) isWorthACopy(p *part, next *peer) bool {
	worth := g.answersWithin(next, max((g.env.Mono-p.sentAt)/2, p.to.behind(g.env.Mono)/2, shortLag))
	if !worth && g.crawls(next.behind(g.env.Mono)) {
		g.shun(next)
		g.watch(next)
	}
	return worth
}

// isInTouch reports whether a node has been heard as lately as its pings allow.
func (g *Gateway) isInTouch(to *peer) bool {
	return g.env.Mono-to.heardAt < nodeview.Silence+pingLasts*to.pingTrip
}

// secondLag returns how far behind the second quickest replica of a shard is, which every write waits for.
// One that has given no late answer yet counts as quick, since it may have stopped.
func (g *Gateway) secondLag(p part) stamp.Time {
	first, second := stamp.Never, stamp.Never
	for _, to := range g.routes[p.shard] {
		var by stamp.Time
		if g.env.Mono-to.lateAt < slowFor {
			by = max(to.behind(g.env.Mono), to.lateTrip)
		}
		if to.up || to == g.self {
			first, second = min(first, by), min(second, max(first, by))
		}
	}
	return min(second, maxQueueing/2)
}
