package trunk

import (
	"cmp"
	"slices"
	"time"
)

// outgoing is a session's sending half.
type outgoing struct {
	// seq is the last chunk's number. Sent counts the bytes of all chunks, and
	// consumed those that the peer's Handler has taken.
	seq, sent, consumed uint64
	// again are chunks to be sent once more, by number.
	again []*chunk
}

// chunk is a piece of a session's stream.
type chunk struct {
	session *Session
	seq     uint64
	// data is nil once the peer has it.
	data []byte
	// lane is the last one that it was given to, and repeated says that another had it before.
	lane     *lane
	repeated bool
	// arrived says that the peer's system has it. It needs no copy then, unless its lane ends.
	arrived bool
}

func bySeq(a, b *chunk) int { return cmp.Compare(a.seq, b.seq) }

// next returns a chunk of at most room bytes, or nil. Full says that room was the obstacle.
func (o *outgoing) next(s *Session, room int, credit uint64) (c *chunk, full bool) {
	for len(o.again) > 0 && o.again[0].data == nil {
		o.again = o.again[1:]
	}
	if len(o.again) > 0 {
		c = o.again[0]
		if len(c.data) > room {
			return nil, true
		}
		o.again = o.again[1:]
		return c, false
	}
	size := min(s.queue.ready(), maxChunkBytes)
	if size == 0 || o.sent-o.consumed >= credit {
		return nil, false
	}
	if room <= 0 {
		return nil, true
	}
	size = min(size, room)
	o.seq++
	o.sent += uint64(size)
	c = &chunk{session: s, seq: o.seq, data: s.queue.take(size)}
	return c, false
}

// idle reports whether nothing waits to be sent.
func (s *Session) idle() bool { return s.queue.ready() == 0 && len(s.out.again) == 0 }

// transmit gives the lanes what they have room for. It fills them in order, so
// that as few as possible are in use when a partition begins.
func (t *Trunk) transmit(now time.Duration) {
	s := t.session
	if s == nil || t.path.stalled {
		return
	}
	queued, sent := s.Queued(), s.out.sent
	if t.pacer.narrow {
		t.sendPaced(now)
	} else {
		for more := true; more; {
			more = t.fillLanes(now) && t.writeAhead(now)
		}
	}
	if queued >= largeBytes && s.out.sent > sent {
		t.handler.Drained()
	}
}

// fillLanes reports whether the reserve is in use, and even that is full.
func (t *Trunk) fillLanes(now time.Duration) bool {
	full := 0
	for _, l := range t.lanes {
		if !l.usable() {
			continue
		}
		if !t.mayOpen(l, now) || !t.fill(l, now) {
			return false
		}
		full++
		if full != workingLanes {
			continue
		}
		// The reserve serves the backlog of a stall, until the working lanes keep up.
		bulk := t.session.queue.ready() >= maxChunkBytes || len(t.session.out.again) > 0
		if now >= t.path.reserveUntil || bulk && !t.path.backlogged(now) {
			return false
		}
		if bulk {
			t.path.overflow(now)
		}
	}
	return true
}

// writeAhead widens every lane by a chunk, until a reserve's second flight has left,
// and reports whether any grew. The second flight then lies evenly in the sockets,
// and leaves on TCP's own acknowledgements. Ours would wait behind the peer's backlog.
func (t *Trunk) writeAhead(now time.Duration) (grew bool) {
	if t.path.resumedAt == 0 || now >= t.path.resumedAt+t.path.rtt*3/2 {
		return false
	}
	if t.usableLanes() < t.enough()/2 { // lanes are being made, and their first flights leave sooner
		return false
	}
	for _, l := range t.lanes {
		switch {
		case !l.usable() || l.window >= twoFlights || t.path.awaitsAhead(l, now):
		case l.window+maxChunkBytes < twoFlights:
			l.window, grew = l.window+maxChunkBytes, true
		default: // a lane that is filled to the brim may need a third flight
			l.window, grew = l.window+packetBytes, true
		}
	}
	return grew
}

// fill gives l chunks, and reports whether it had to turn one away.
func (t *Trunk) fill(l *lane, now time.Duration) (full bool) {
	s := t.session
	for {
		c, full := s.out.next(s, l.room(now, t.path.rtt), t.credit())
		if full {
			l.fullAt = now
		}
		if c == nil {
			return full
		}
		t.launch(l, c, now)
	}
}

func (t *Trunk) launch(l *lane, c *chunk, now time.Duration) {
	c.lane = l
	bytes := (len(c.data) + packetBytes - 1) / packetBytes * packetBytes
	t.fly(l, flight{chunk: c, bytes: bytes}, c.seq, c.data, now)
}

// pending reports whether f's chunk depends on lane l to arrive.
func (t *Trunk) pending(l *lane, f flight) bool {
	return f.chunk != nil && f.chunk.data != nil && f.chunk.lane == l && f.chunk.session == t.session
}

// takeBack has other lanes send the chunks that l has not delivered.
func (t *Trunk) takeBack(l *lane) {
	taken := false
	for _, f := range l.flights {
		if t.pending(l, f) {
			f.chunk.lane, f.chunk.repeated, taken = nil, true, true
			t.session.out.again = append(t.session.out.again, f.chunk)
		}
	}
	if taken {
		slices.SortFunc(t.session.out.again, bySeq)
	}
}
