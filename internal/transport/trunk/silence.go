package trunk

import (
	"slices"
	"time"
)

// A firewall that loses its table kills every lane without a word, the idle ones too,
// and lets new connections through. Those take three round trips, so on a long path
// the dialling must begin well before the trunk stalls.
//
// So a trunk is in doubt from the first sign of silence, until anything comes on a lane
// that it had then. Meanwhile it dials. If a new lane is made while both ends are still
// in doubt, the path works and the old lanes do not.

// volleyShare says how many lanes are dialled in doubt: one for so many of the reserve.
// More would carry more in their first flight, but their handshakes would delay it.
const volleyShare = 8

// unproven reports whether no round trip has succeeded since the doubt began.
func (p *path) unproven() bool { return p.doubtedAt > p.answeredAt }

// predates reports whether l is one of the lanes in doubt.
func (p *path) predates(l *lane) bool { return l.madeAt < p.doubtedAt }

// hear takes note of bytes on l.
func (p *path) hear(l *lane, now time.Duration) {
	p.heardAt = now
	if p.predates(l) {
		p.doubtedAt = 0
	}
}

// silent reports whether even TCP's acknowledgements are overdue. A peer that is
// busy or paused is not silent, since its system sends those.
func (t *Trunk) silent(now time.Duration) bool {
	l := t.firstUsable()
	if l == nil || now-t.path.heardAt < tickEvery || l.waited(now) < t.path.rtt+tickEvery {
		return false
	}
	return l.conn.Progress().Silence >= tickEvery
}

// doubt starts the probing, unless that has been done.
func (t *Trunk) doubt(now time.Duration) {
	if t.path.unproven() {
		return
	}
	t.path.doubtedAt, t.path.peerDoubts = now, false
	t.dials.reached, t.dials.scouted, t.dials.notBefore = false, false, 0
	t.dialVolley()
}

// dialVolley makes connections that become lanes only if the doubt outlasts their round trip.
func (t *Trunk) dialVolley() {
	for range t.wish() / volleyShare {
		go func() {
			c, rtt, err := t.connect(t.life, connectTimeout)
			if err != nil {
				return
			}
			t.mu.Lock()
			wanted := t.path.doubtedAt != 0 || t.usableLanes() < t.enough()
			t.mu.Unlock()
			if wanted {
				t.greet(c, rtt, func() {})
			} else {
				c.Abort()
			}
		}()
	}
}

// dropForgottenLanes closes the lanes in doubt once a new one has shown them dead,
// and starts a recovery on the new ones.
func (t *Trunk) dropForgottenLanes(now time.Duration) {
	p := &t.path
	if p.doubtedAt == 0 || !p.peerDoubts || now-p.resumedAt <= p.rtt+tickEvery { // an answer may be on its way
		return
	}
	old := slices.DeleteFunc(slices.Clone(t.lanes), func(l *lane) bool { return !p.predates(l) })
	if len(old) == len(t.lanes) {
		return
	}
	p.doubtedAt = 0
	for _, l := range old {
		t.closeLane(l, errSilent)
	}
	p.stalled = true
	t.resume()
}
