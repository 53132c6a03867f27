package relay

import "time"

// A node sees that its own relay hangs long before acknowledgements are overdue: its ring is
// not read. It then does as if the relay had died, which has its peers leave that too.
const (
	// A relay hangs once it has read nothing for hungAfter and hungSpans; see pace.go. A long
	// span marks a machine so busy that a sound relay may wait as long for a processor.
	hungAfter = 28 * time.Millisecond
	hungSpans = 12
	// The time between two looks counts up to maxLookGap, since the node may have stood still too.
	maxLookGap = 8 * time.Millisecond
)

// hang watches the reader of a node's ring.
type hang struct {
	hung     bool
	position uint32
	// unread is how long records had waited there by lookedAt, which is zero if none did.
	unread   time.Duration
	lookedAt time.Time
}

// look reports whether hung has changed.
func (h *hang) look(position uint32, behind bool, round, span time.Duration, now func() time.Time) bool {
	was := h.hung
	if !behind || position != h.position {
		*h = hang{position: position}
		return was
	}
	at := now()
	if !h.lookedAt.IsZero() {
		h.unread += min(at.Sub(h.lookedAt), maxLookGap+round)
	}
	h.lookedAt, h.hung = at, was || h.unread > hungAfter+hungSpans*span
	return h.hung != was
}

// watchRelay leaves a relay that is stopping or hangs, and takes back one that reads again.
func (l *Links) watchRelay() {
	if l.relay == nil || l.left {
		return
	}
	if l.left = l.board.leaving.Load(); l.left {
		l.offerAll()
		return
	}
	position, behind := l.relay.out.Behind()
	if l.hang.look(position, behind, time.Duration(l.board.round.Load()), time.Duration(l.board.span.Load()), time.Now) {
		l.offerAll()
	}
}
