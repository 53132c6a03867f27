package trunk

import "time"

// A firewall that loses its table kills every lane without a word, the idle ones too,
// and lets new connections through. Those take three round trips, so on a long path
// the dialling must begin well before the trunk stalls.
//
// So a trunk is in doubt from the first sign of silence, until anything comes on a lane
// that it had then. Meanwhile it dials. If a new lane is made while the doubt lasts,
// the path works and the old lanes do not. A peer that wakes from a pause could look the
// same, so either it must be in doubt too, or its system must have been silent.
//
// A machine that is short of processors falls silent for moments all the time, and handshakes are the
// last thing that it can afford. So doubts in vain make a trunk wait longer, and a connection
// becomes a lane only if it has outrun the old ones.

// unproven reports whether no round trip has succeeded since the doubt began.
func (p *path) unproven() bool { return p.doubtedAt > p.answeredAt }

// predates reports whether l is one of the lanes in doubt.
func (p *path) predates(l *lane) bool { return l.madeAt < p.doubtedAt }

// hear takes note of bytes on l.
func (p *path) hear(l *lane, now time.Duration) {
	p.heardAt = now
	if !p.predates(l) {
		return
	}
	p.patience.Answered(now-p.silentSince, p.rtt+tickEvery, now)
	p.doubtedAt = 0
}

// Expect says that the peer's answers have lately needed so long a wait, on another way.
func (t *Trunk) Expect(wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.path.patience.Raise(wait, t.group.now())
}

// silent reports whether even TCP's acknowledgements are overdue. A peer that is
// busy or paused is not silent, since its system sends those.
func (t *Trunk) silent(now time.Duration) bool {
	l := t.firstUsable()
	if l == nil || now-t.path.heardAt < tickEvery || l.waited(now) < max(t.path.rtt+tickEvery, t.path.patience.Wait(now)) {
		return false
	}
	return l.conn.Progress().Silence >= tickEvery
}

// doubt starts the probing, unless that has been done.
func (t *Trunk) doubt(now time.Duration) {
	if t.path.unproven() {
		return
	}
	t.path.doubtedAt, t.path.confirmed, t.path.overtaken = now, false, false
	t.path.silentSince = now - t.unanswered(now)
	t.dials.reached, t.dials.scouted, t.dials.notBefore = false, false, 0
	if t.path.grace(now) == 0 {
		t.dialVolley()
	}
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
			now := t.group.now()
			wanted := t.path.doubtedAt != 0 && !t.delivered(now) || t.shortOfLanes(now)
			t.mu.Unlock()
			if wanted {
				t.greet(c, rtt, func() {})
			} else {
				c.Abort()
			}
		}()
	}
}

// cannotWait reports whether a new lane should carry chunks straight behind its hello.
// That saves half a round trip, where the trunk has no other lanes for them.
func (t *Trunk) cannotWait(now time.Duration) bool {
	p := &t.path
	if t.session == nil {
		return false
	}
	if p.doubtedAt == 0 {
		return t.shortOfLanes(now) || p.moving(now)
	}
	l := t.first(func(l *lane) bool { return len(l.flights) > 0 })
	p.confirmed = p.confirmed || l != nil && l.conn.Progress().Silence >= now-p.doubtedAt
	return p.confirmed
}

func (t *Trunk) shortOfLanes(now time.Duration) bool {
	return now < t.path.reserveUntil && t.usableLanes() < t.enough()
}

// dropForgottenLanes closes the lanes in doubt once a new one has shown them dead,
// and starts a recovery on the new ones.
func (t *Trunk) dropForgottenLanes(now time.Duration) {
	p := &t.path
	if p.doubtedAt == 0 || !p.confirmed || !p.overtaken && now-p.resumedAt <= p.rtt+tickEvery { // an answer may be on its way
		return
	}
	if t.first(func(l *lane) bool { return !p.predates(l) }) == nil {
		return
	}
	t.closeLanesIf(errSilent, p.predates)
	p.doubtedAt, p.stalled = 0, true
	t.resume()
}
