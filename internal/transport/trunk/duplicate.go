package trunk

import (
	"slices"
	"time"
)

// duplicate sends a recovery's chunks once more, on lanes that have room. One lost
// packet would otherwise hold up the whole backlog for a round trip or two, and of a
// backlog's thousands of packets one usually is lost. The latest chunks go first,
// since TCP has time to send earlier ones again.
//
// A node with less than a core sends none. Its backlog is paced, so there would be
// room for a copy of all of it, and no processor.
func (t *Trunk) duplicate() {
	if cores := t.group.milliCores.Load(); cores > 0 && cores < oneCore {
		return
	}
	for more := true; more; {
		t.mu.Lock()
		more = t.duplicateSome(t.group.now())
		t.unlock()
	}
}

// duplicateSome reports whether it left some for another call.
func (t *Trunk) duplicateSome(now time.Duration) (more bool) {
	p := &t.path
	if t.session == nil || p.stalled || t.pacer.narrow || p.resumedAt == 0 || now-p.resumedAt >= recoveryWithin {
		return false
	}
	// They would leave in the second flight anyway, so the backlog gets the room first.
	if t.session.queue.ready() > 0 || now-p.resumedAt < p.rtt*7/8 {
		return false
	}
	for grew := true; grew; {
		grew = t.writeAhead(now)
	}
	for _, c := range slices.Backward(t.sentOnce(now - duplicateAfter)) {
		l := t.withRoom(c, now)
		if l == nil {
			return false
		}
		if len(t.unflushed) >= duplicateStep {
			return true
		}
		c.repeated = true
		t.launch(l, c, now)
	}
	return false
}

// sentOnce returns, in order, the chunks in flight that left by then and have no copy.
func (t *Trunk) sentOnce(by time.Duration) (chunks []*chunk) {
	for _, l := range t.lanes {
		for _, f := range l.flights {
			if t.pending(l, f) && !f.chunk.repeated && f.sentAt <= by {
				chunks = append(chunks, f.chunk)
			}
		}
	}
	slices.SortFunc(chunks, bySeq)
	return chunks
}

// withRoom returns the least loaded lane that has room for a copy of c, or nil.
func (t *Trunk) withRoom(c *chunk, now time.Duration) (best *lane) {
	for _, l := range t.lanes {
		fits := l != c.lane && min(l.room(now, t.path.rtt), duplicateUpTo-l.inFlight) >= len(c.data)
		if fits && (best == nil || l.inFlight < best.inFlight) {
			best = l
		}
	}
	return best
}
