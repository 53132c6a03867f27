package nodeview

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// Trail keeps the floor of a whole region behind its slowest group.
//
// After a crash, a group's one quick replica may have only a starved peer, and its watermark is then as
// late as that one's reports. A session that took on the other shards' times would have to wait there,
// and a snapshot would be refused for ever, since each retry has a later view. So such a group
// tells all the region's nodes how late it is. Their floors, and with those their horizons, trail by as much.
//
// Like the floor, it plays no part in safety. See journal/decisions/protocol/the-floor-trails-a-late-group.md.
type Trail struct {
	// by is the most that has been asked for lately, last at the monotonic time askedAt.
	by, askedAt stamp.Time
	// at, unless zero, is how far the floor may go. It never goes back.
	at stamp.Time
}

const (
	// A group that is less than leastTrail late keeps no read waiting for long.
	leastTrail = IdleBeat
	// maxTrail leaves a write time to be shown to every session within a second.
	maxTrail = 750 * ms
	// A request is made again after renewTrail, and lapses after trailLasts.
	renewTrail, trailLasts = 100 * ms, 300 * ms
)

// Limit returns how much of a local time the floor may have.
func (t *Trail) Limit(floor stamp.Time) stamp.Time {
	if t.at == 0 {
		return floor
	}
	return min(floor, t.at)
}

// Lacks reports whether a group that is so late must tell the region. It need not while another does.
func (t *Trail) Lacks(late, mono stamp.Time) bool {
	return late >= leastTrail && (min(late, maxTrail) > t.by+t.by/8 || mono-t.askedAt >= renewTrail && t.renewedBy(late, mono))
}

// renewedBy reports whether a request takes the place of the last, which shrinks by a quarter at a time until it is old.
func (t *Trail) renewedBy(late, mono stamp.Time) bool {
	return late >= t.by-t.by/4 || mono-t.askedAt >= 2*renewTrail
}

// Ask takes a group's word for how late it is.
func (t *Trail) Ask(late, mono stamp.Time) {
	if late >= leastTrail && t.renewedBy(late, mono) {
		t.by, t.askedAt = min(max(late, t.by-t.by/4), maxTrail), mono
	}
}

// Advance follows the clock. A floor that has been shown is not taken back, so it first stands still.
func (t *Trail) Advance(now, mono stamp.Time) {
	switch {
	case t.by == 0:
	case mono-t.askedAt >= trailLasts:
		*t = Trail{}
	case t.at == 0:
		t.at = now
	default:
		t.at = max(t.at, now-t.by)
	}
}
