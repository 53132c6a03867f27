package trunk

import (
	"slices"
	"time"
)

const (
	// minTimeout is the least that TCP waits, beyond a round trip, before it sends again.
	minTimeout = 200 * time.Millisecond
	// giveUpAfter is the silence that ends a session, or a lane that others outlive.
	giveUpAfter = 3 * time.Second
	// neededFor is how long a wish for a session lasts.
	neededFor = 3 * time.Second
	// pingEvery is how often a trunk that carries nothing is checked.
	pingEvery = 10 * time.Second
	// recoveryTime is how long after a stall chunks are sent twice, and how long
	// the reserve stays in use once the working lanes would do.
	recoveryTime = time.Second

	// A sender may be ahead of the peer's Handler by what creditRate carries in a
	// round trip, within these bounds.
	creditRate           = 256 << 20
	minCredit, maxCredit = 4 << 20, 64 << 20
)

// path is what a trunk knows of the network and the peer.
type path struct {
	// rtt is the shortest round trip of late, and smoothed the usual one.
	rtt, smoothed time.Duration
	// heardAt is when bytes last came, and answeredAt when a round trip last succeeded.
	heardAt, answeredAt time.Duration
	// stalled says that nothing is acknowledged, so no chunk is sent.
	stalled bool
	// resumedAt is when the last stall ended. The reserve is in use until reserveUntil.
	resumedAt, reserveUntil time.Duration
}

func (p *path) measure(rtt time.Duration) {
	if p.rtt == 0 {
		p.rtt, p.smoothed = rtt, rtt
	}
	p.rtt = min(p.rtt, rtt)
	p.smoothed += (min(rtt, 2*p.smoothed+minTimeout) - p.smoothed) / 16
}

// queued reports whether a flight that took so long has waited on the way.
func (p *path) queued(took time.Duration) bool { return took > p.rtt*7/4+tickEvery }

// timeout is how long an acknowledgement may take.
func (p *path) timeout() time.Duration { return max(p.smoothed*3/2, p.rtt+minTimeout) + 2*tickEvery }

func (p *path) credit() uint64 {
	return uint64(min(max(p.rtt.Seconds()*creditRate, minCredit), maxCredit))
}

func (t *Trunk) needed(now time.Duration) bool { return now-t.neededAt < neededFor }

// tick does the work that time brings, and reports whether the trunk is in use.
func (t *Trunk) tick(now time.Duration) (active bool) {
	t.mu.Lock()
	defer t.unlock()
	p := &t.path
	// A route may have become longer.
	p.rtt += (p.smoothed - p.rtt) / 4096
	var waited time.Duration
	for _, l := range t.lanes {
		waited = max(waited, l.waited(now))
	}
	switch silence := min(waited, now-p.answeredAt); {
	case p.stalled && silence >= giveUpAfter:
		t.endSession(errSilent)
	case p.stalled:
	case silence > p.timeout():
		t.stall(now)
	case t.session != nil:
		t.replaceLateLanes(now)
		t.keepReserve(now)
		t.transmit(now)
		if p.resumedAt != 0 && now-p.resumedAt < recoveryTime && t.session != nil {
			t.duplicate(now)
		}
	}
	t.answer(now)
	t.probeIfNeeded(now)
	return t.needed(now) || len(t.lanes) > 1
}

// answer sends the acknowledgements that no other frame has carried, and checks on an idle trunk.
func (t *Trunk) answer(now time.Duration) {
	for _, l := range t.lanes {
		if l.untold > 0 && now-l.wroteAt >= tickEvery {
			t.write(l, ackOnly, nil, now)
		}
	}
	if s := t.session; s != nil && !t.path.stalled && now-t.path.answeredAt > pingEvery && len(t.lanes[0].flights) == 0 {
		t.ping(t.lanes[0], now)
	}
}

// grantCredit tells the peer how much the Handler has taken. It asks for an
// acknowledgement, so that the news is repeated if its lane fails.
func (t *Trunk) grantCredit(now time.Duration) {
	if l := t.firstSound(); l != nil && !t.path.stalled {
		l.flights = append(l.flights, flight{sentAt: now})
		t.write(l, ping, nil, now)
	}
}

func (t *Trunk) firstSound() *lane {
	if i := slices.IndexFunc(t.lanes, func(l *lane) bool { return !l.suspect }); i >= 0 {
		return t.lanes[i]
	}
	return nil
}

// stall stops the sending. Every lane that may have lost a packet, if only an
// acknowledgement, is suspect from now on.
func (t *Trunk) stall(now time.Duration) {
	p := &t.path
	p.stalled, t.dials.scouted, t.dials.notBefore = true, false, 0
	for _, l := range t.lanes {
		if len(l.flights) > 0 || l.wroteAt > p.answeredAt-p.timeout() {
			t.ping(l, now)
		}
	}
}

// resume acts on proof that the path works both ways.
func (t *Trunk) resume() {
	p, now := &t.path, t.group.now()
	p.answeredAt = now
	if len(t.lanes) == 0 {
		return
	}
	t.dials.stopProbing()
	if p.stalled || t.session == nil && t.sessions > 0 {
		p.stalled, p.resumedAt, p.reserveUntil = false, now, now+recoveryTime
		for _, l := range t.lanes {
			t.takeBack(l)
		}
	}
	if t.session == nil {
		t.beginSession(t.epoch + 1)
	}
	if p.resumedAt == now {
		t.grantCredit(now)
	}
}

// replaceLateLanes moves chunks off the lanes that fall behind the others.
func (t *Trunk) replaceLateLanes(now time.Duration) {
	p := &t.path
	for i := len(t.lanes) - 1; i >= 0; i-- {
		l := t.lanes[i]
		// Only what others have outrun is late. Otherwise the whole path has stalled.
		switch behind := l.waited(now) - (now - p.answeredAt); {
		case min(behind, p.answeredAt-p.resumedAt) > giveUpAfter:
			t.closeLane(l, errSilent)
		case behind > p.timeout() && !l.suspect:
			l.suspect = true
			t.takeBack(l)
			t.grantCredit(now)
		}
	}
}
