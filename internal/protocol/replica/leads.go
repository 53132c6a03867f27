package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// leads knows how far the versions that a replica holds were ahead of their stamps, as an ID
// from a fast clock is. So it can bound those that had been written by some time.
type leads struct {
	// recent began at since, and earlier is the span before.
	recent, earlier lead
	since           stamp.Time
	// rest covers the versions that led before those.
	rest stamp.Time
	// offset turned monotonic time into cluster time at the last tick.
	offset stamp.Time
}

// lead is the greatest of a span of time, and the highest version that had any.
type lead struct{ by, upTo stamp.Time }

func (l *leads) add(version, madeAt stamp.Time) {
	if version > madeAt {
		l.recent = lead{max(l.recent.by, version-madeAt), max(l.recent.upTo, version)}
	}
}

// addSettled allows for records that come without their stamps.
func (l *leads) addSettled(now stamp.Time) { l.rest = max(l.rest, now+nodeview.MaxLead) }

// leapt reports whether the clock has jumped since the last tick, by more than it is steered.
func (l *leads) leapt(now, mono stamp.Time) bool { return now-mono > l.offset+10*ms }

func (l *leads) tick(now, mono stamp.Time) {
	if l.since == 0 || l.leapt(now, mono) {
		l.addSettled(now) // for a checkpoint, or a gateway that has yet to follow
	}
	if now-l.since > nodeview.MaxLateness/2 {
		*l = leads{earlier: l.recent, since: now, rest: max(l.rest, l.earlier.upTo)}
	}
	l.offset = now - mono
}

// ceiling returns a time that covers the versions of the writes which had been stamped by another.
func (l *leads) ceiling(at stamp.Time) stamp.Time {
	return max(at, l.rest, min(at+l.recent.by, l.recent.upTo), min(at+l.earlier.by, l.earlier.upTo))
}

// versionCeiling is that of its leads, unless its clock has just leapt or is behind its peers'.
func (s *versions) versionCeiling(at stamp.Time) stamp.Time {
	if s.leads.leapt(s.env.Now, s.env.Mono) || s.closed > s.env.Present() {
		return stamp.Never
	}
	return s.leads.ceiling(at)
}
