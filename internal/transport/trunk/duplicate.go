package trunk

import (
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// One lost packet holds up the whole of a backlog. TCP makes it good after a round trip, or
// after three if the lane has lost its whole flight, as it does when a queue overflows. The
// second after a healing has no room for that, so other lanes carry copies:
//
//   - Of the first flight, only what TCP has not had acknowledged in time.
//   - Of what leaves later, everything, since news of its losses would come too late.
//
// Copies are paced, or they would overflow a short queue themselves.
// See journal/bugs/storage/a-late-healing-through-a-short-queue.md.

// duplicate sends the copies that are due.
func (t *Trunk) duplicate(now time.Duration) {
	if !t.duplicates(now) {
		return
	}
	p := &t.path
	defer t.wakeAfter(now, surveyEvery)
	t.survey(now, (*socket.Conn).Progress)
	for _, c := range t.travelling(func(l *lane, _ flight) bool { return l.late(now) }) {
		if !t.sendCopy(c, now, rescueEvery) {
			return
		}
	}
	// The rest follow the second flight. Within it they would double what a queue must hold.
	if t.pacer.narrow || t.session.queue.ready() > 0 || now-p.resumedAt < p.rtt*5/4 {
		return
	}
	for grew := true; grew; {
		grew = t.writeAhead(now)
	}
	sentOnce := func(_ *lane, f flight) bool {
		return !f.chunk.repeated && f.sentAt <= now-duplicateAfter && f.leavesAt >= p.resumedAt+p.rtt*3/4
	}
	for _, c := range slices.Backward(t.travelling(sentOnce)) {
		if !t.sendCopy(c, now, duplicateEvery) {
			return
		}
	}
}

// duplicates reports whether the trunk is in a recovery that copies would shorten.
func (t *Trunk) duplicates(now time.Duration) bool {
	// With less than a core the backlog is paced, so there would be room for a copy of all
	// of it, and no processor.
	if cores := t.group.milliCores.Load(); cores > 0 && cores < oneCore {
		return false
	}
	p := &t.path
	if p.overtaken { // after a move they would come too late, and only take the processors
		return false
	}
	return t.session != nil && !p.stalled && p.resumedAt != 0 && now-p.resumedAt < recoveryWithin
}

// rescues reports whether l has lost a packet, and copies will make that good.
func (t *Trunk) rescues(l *lane, now time.Duration) bool {
	return (l.late(now) || l.progress.Holed) && t.duplicates(now)
}

// survey asks TCP which flights the peer's system has, and finds the lanes that have lost one.
// Our own acknowledgements would not do: they wait for the peer's processors, and behind its losses.
func (t *Trunk) survey(now time.Duration, ask func(*socket.Conn) socket.Progress) {
	p, rtt := &t.pacer, t.path.rtt
	if now < p.surveyAt {
		return
	}
	p.surveyAt = now + surveyEvery
	for _, l := range t.lanes {
		if f := l.awaited(); f == nil || now < f.leavesAt+rtt {
			continue
		}
		tcp := ask(l.conn)
		if tcp.Trip == 0 { // this connection does not tell
			continue
		}
		f := l.awaited()
		for ; f != nil && !tcp.Holed && f.end <= l.written-tcp.Pending; f = l.awaited() {
			f.arrived, p.arrivedUpTo = true, max(p.arrivedUpTo, f.leavesAt)
			if f.chunk != nil {
				f.chunk.arrived = true
			}
		}
		l.lateUntil = 0
		if tcp.Holed || f != nil && f.leavesAt+surveyEvery < max(p.arrivedUpTo-rtt/outrunShare, now-rtt-rtt/overdueShare) {
			l.lateUntil = now + tickEvery
		}
	}
}

// awaited returns the oldest flight that is not known to have arrived, or nil.
func (l *lane) awaited() *flight {
	if i := slices.IndexFunc(l.flights, func(f flight) bool { return !f.arrived }); i >= 0 {
		return &l.flights[i]
	}
	return nil
}

// travelling returns, in order, the chunks of the chosen flights that are not known to have arrived.
func (t *Trunk) travelling(chosen func(*lane, flight) bool) (chunks []*chunk) {
	for _, l := range t.lanes {
		for _, f := range l.flights {
			if t.pending(l, f) && !f.chunk.arrived && chosen(l, f) {
				chunks = append(chunks, f.chunk)
			}
		}
	}
	slices.SortFunc(chunks, bySeq)
	return chunks
}

// sendCopy reports whether a lane had room for c, and its turn had come. Whole chunks leave so far apart.
func (t *Trunk) sendCopy(c *chunk, now, every time.Duration) bool {
	l := t.withRoom(c, now)
	if l == nil || !t.takeTurn(now, every*time.Duration(len(c.data))/maxChunkBytes) {
		return false
	}
	c.repeated = true
	t.launch(l, c, now)
	return true
}

// withRoom returns the least loaded lane that has room for a copy of c, or nil.
func (t *Trunk) withRoom(c *chunk, now time.Duration) (best *lane) {
	least := duplicateUpTo - len(c.data) + 1
	for _, l := range t.lanes {
		if load := l.load(); l != c.lane && l.usable() && !l.late(now) && load < least {
			best, least = l, load
		}
	}
	return best
}

// load returns the bytes that are not known to have arrived.
func (l *lane) load() (bytes int) {
	for _, f := range l.flights {
		if !f.arrived {
			bytes += f.bytes
		}
	}
	return bytes
}
