package trunk

import (
	"slices"
	"time"
)

const (
	// duplicateAfter lets the caller hand over all of a backlog before lanes are
	// spent on second copies.
	duplicateAfter = 30 * time.Millisecond
	// duplicateUpTo is how far second copies fill a lane. The rest of its second flight
	// is kept for a backlog that comes late, such as the share of a node that is down.
	duplicateUpTo = 2 * firstWindow
)

// duplicate sends a recovery's chunks once more, on lanes that have room. One lost
// packet would otherwise hold up the whole backlog for a round trip or two, and of a
// backlog's thousands of packets one usually is lost. The latest chunks go first,
// since TCP has time to send earlier ones again.
func (t *Trunk) duplicate(now time.Duration) {
	// They would leave in the second flight anyway, so the backlog gets the room first.
	if t.session.out.released > 0 || now-t.path.resumedAt < t.path.rtt*7/8 {
		return
	}
	for grew := true; grew; {
		grew = t.writeAhead(now)
	}
	next := 0
	for _, c := range slices.Backward(t.sentOnce(now - duplicateAfter)) {
		i := t.withRoom(next, c, now)
		if i < 0 {
			return
		}
		c.repeated, next = true, i+1
		t.launch(t.lanes[i], c, now)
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

// withRoom returns the index of the first lane from start on that has room for a
// copy of c, or -1.
func (t *Trunk) withRoom(start int, c *chunk, now time.Duration) int {
	for n := range t.lanes {
		i := (start + n) % len(t.lanes)
		l := t.lanes[i]
		if l != c.lane && min(l.room(now, t.path.rtt), duplicateUpTo-l.inFlight) >= len(c.data) {
			return i
		}
	}
	return -1
}
