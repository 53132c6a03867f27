package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// look is what the commands share that read their keys, or only their versions.
type look struct {
	basic
	lookups
	// top is the highest time of a version that was found, and ceiling the highest
	// that replicas gave for the Op's arrival.
	top, ceiling stamp.Time
}

func (l *look) describe(p *part) *wire.Request {
	if !p.forCommits {
		return &l.request
	}
	req := new(l.request)
	req.Read.Load, req.Read.Wanted = nil, l.wanted[p.shard]
	return req
}

func (l *look) absorb(g *Gateway, p *part, m *wire.Reply) {
	if l.marksOf != l.round {
		l.marks, l.marksOf = l.marks[:0], l.round
	}
	if p.forCommits {
		l.absorbCommits(p, m)
		return
	}
	l.absorbMarks(p, m)
	l.ceiling = max(l.ceiling, m.Ceiling)
	for i := range min(len(m.Values), p.end-p.first) {
		v, result := &m.Values[i], &l.Results[uint16(l.order[p.first+i])]
		l.take(result, v)
		result.madeBy = m.Safe
		l.top = max(l.top, v.Version.Time)
		l.readBytes += len(v.Bytes)
		if m.Miss != nil {
			result.Ticket = Ticket{Miss: m.Miss, At: g.env.Now}
		}
	}
}

// answer ends the Op with what it has read.
func (l *look) answer(g *Gateway) {
	for i := range l.Results {
		l.Withheld += l.Results[i].Withheld
	}
	g.finish(l.Op, nil)
}

func (g *Gateway) startSnapshot(l *look) {
	if l.picked {
		l.until, l.picked = g.coverToken(&l.Token, &l.request), false
	} else {
		l.until = g.pickView(&l.Token, &l.request)
	}
	g.startRound(l.Op, wire.Snapshot)
}

// retake begins a snapshot again, at the later view that some replica demanded. If that
// and the time are the same, it is sent only at the next tick: this node's own replica would otherwise
// answer alike without end.
func (l *look) retake(g *Gateway) {
	if l.Exact != nil {
		g.finish(l.Op, ErrThawed)
		return
	}
	req, queued := &l.request, len(g.ready)
	view, now := req.Cut, req.Now
	g.counts.SnapshotRetries++
	req.Cut.Merge(&l.past)
	// If a trip takes longer than the replicas' history lasts, as from a starved node, no later view would do either.
	req.Read.Lasting = l.Far || g.env.Mono-l.since > 4*nodeview.HorizonStep
	// A view that waits for long falls behind the replicas' history, and is raised. The
	// same wait then goes on in the next round, so its time does not begin again.
	waitEnds := l.waitEnds()
	g.startSnapshot(l)
	for i := range l.parts {
		l.parts[i].waitEnds = waitEnds
	}
	if req.Cut == view && req.Now == now {
		g.ready = g.ready[:queued]
	}
}

// waitEnds returns the earliest of its parts', or zero if no replica has kept it waiting.
func (op *Op) waitEnds() (at stamp.Time) {
	for i := range op.parts {
		if ends := op.parts[i].waitEnds; ends != 0 && (at == 0 || ends < at) {
			at = ends
		}
	}
	return at
}
