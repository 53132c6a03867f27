package trunk

import (
	"slices"
	"time"
)

// duplicate sends a recovery's chunks once more, on lanes that have room. One lost
// packet would otherwise hold up the whole backlog for a round trip or two, and of a
// backlog's thousands of packets one usually is lost. The latest chunks go first,
// since TCP has time to send earlier ones again. They are paced: a burst of copies
// would overflow a short queue, and take the originals with it.
//
// A node with less than a core sends none. Its backlog is paced, so there would be
// room for a copy of all of it, and no processor.
func (t *Trunk) duplicate(now time.Duration) {
	if cores := t.group.milliCores.Load(); cores > 0 && cores < oneCore {
		return
	}
	p := &t.path
	if t.session == nil || p.stalled || t.pacer.narrow || p.resumedAt == 0 || now-p.resumedAt >= recoveryWithin {
		return
	}
	if p.overtaken { // after a move they would come too late, and only take the processors
		return
	}
	// They follow the second flight. Within it they would double what a queue must hold.
	if t.session.queue.ready() > 0 || now-p.resumedAt < p.rtt*5/4 {
		return
	}
	for grew := true; grew; {
		grew = t.writeAhead(now)
	}
	for _, c := range slices.Backward(t.sentOnce(now - duplicateAfter)) {
		l := t.withRoom(c, now)
		if l == nil || !t.takeTurn(now, duplicateEvery*time.Duration(len(c.data))/maxChunkBytes) {
			return
		}
		c.repeated = true
		t.launch(l, c, now)
	}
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
