package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A message's write may lie below one in its session's past, and any write with an ID below
// a plain one just ahead of it on its connection. An acknowledgement would then promise a value
// that will never be read. So such a write first reads its keys' versions, and only a committed
// write of those keys counts against it.

var errSuperseded = fmt.Errorf("%w a key has a write from after the message was sent; no value was changed now, though an earlier delivery may have", ErrStale)

// standing is how a write compares with what its keys hold. That of several is the highest.
type standing uint8

const (
	// repeated says that this write was made, or a later step of its message.
	repeated standing = iota
	// open says that it wins, or loses to a concurrent write.
	open
	superseded
)

// readsVersions reports whether a write begins with such a read.
func (op *Op) readsVersions() bool {
	return op.Kind != Decide && (op.FixedVersion || op.ID.Time != 0 && op.version.Time <= op.Follows)
}

func (g *Gateway) readVersions(op *Op) {
	req := &op.request
	req.Read.Versions, req.Read.Against, req.Read.MaxValue = true, op.version, 1
	req.Write.OfMessage = op.FixedVersion
	g.startRound(op, wire.Fresh)
}

// standing judges the write by when one of its keys was last written.
func (w *write) standing(found stamp.Version) standing {
	own := w.version
	made := found == own || mvcc.OfLaterStep(found, own)
	known := w.sentNow >= own.Time
	switch {
	case found.Less(own):
		return open
	case !w.FixedVersion:
		if found != own && found.Time <= w.Follows {
			return superseded
		}
		return open
	case made:
		return repeated
	case found.Time > own.Time && !known:
		return open
	}
	return superseded // or by a write of the same time, which a hash has put first
}

// settleByVersions reports whether what the read found has ended the Op.
func (g *Gateway) settleByVersions(w *write) (ended bool) {
	worst := repeated
	for i := range w.Results {
		worst = max(worst, w.standing(w.Results[i].made()))
	}
	if worst == open {
		return false
	}
	w.Token.Saw(&w.past, w.now)
	switch {
	case worst == repeated: // another copy would count as a new write against later fills
		g.finish(w.Op, nil)
	case !w.FixedVersion:
		g.finish(w.Op, g.badID("ID is older than a plain write ahead of it on this connection"))
	case w.is(erases) || w.Revision != 0:
		// It still tells that the row has changed. It is logged behind the write that beats it.
		w.verdict = errSuperseded
		return false
	default:
		g.finish(w.Op, errSuperseded)
	}
	return true
}

// outdated returns the refusal of a write that would erase a later decision. It waits for no other
// copy, since a replica that is paused would keep it for long, and then refuse it too.
func (g *Gateway) outdated(op *Op, p *part) error {
	switch {
	case op.FixedVersion:
		return errSuperseded
	case op.lacksID() && p.out > 1, g.isOverdue(op):
		return errUnacked
	case op.lacksID():
		return errOvertaken
	}
	return g.askAgain(op)
}

// outlasts reports whether a read has found a result that overrules a write, which is only in a commit record.
// A decision must instead have that applied, so that the key's home can judge it.
func (l *look) outlasts(g *Gateway, m *wire.KeyMark, record mvcc.Record) bool {
	found := l.Results[m.Key].outline
	if m.First.At != 0 && mvcc.KindOf(&record) == mvcc.Delete {
		record.Expires = m.First.DatesDelete(g.env.Scopes.HomeOf(l.Keys[m.Key], g.env.Map).Region)
	}
	return l.Kind != Decide && found != nil && mvcc.Overrules(found, &record)
}

// ErrLapsed is the answer to a write that has committedTooLate.
var ErrLapsed = fmt.Errorf("%w", errUnacked)

// committedTooLate reports whether a write or its marks were confirmed only after its ID had lapsed.
// A result that has missed it may then have the higher version, so it must not be acknowledged.
func (w *write) committedTooLate(g *Gateway) bool {
	return !w.decides() && w.past.Max()-g.env.Tuning.Grace >= w.version.Time
}
