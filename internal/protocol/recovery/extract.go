package recovery

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Extract is what a gateway reads of a Ledger, for one in another process.
type Extract struct {
	Latest, Old wire.Restarts
	// Uptime has an old end, since that moves all the time; see UpUntil.
	Uptime stamp.Intervals
}

// Extract brings e up to date, and reports whether that changed it.
func (l *Ledger) Extract(e *Extract) (changed bool) {
	if slices.Equal(e.Latest, l.Restarts.Restarts) && slices.Equal(e.Old, l.Restarts.old) && (&Uptime{e.Uptime}).Digest() == l.Uptime.Digest() {
		return false
	}
	*e = Extract{slices.Clone(l.Restarts.Restarts), slices.Clone(l.Restarts.old), slices.Clone(l.Uptime.Intervals)}
	return true
}

// UpUntil returns the end of the uptime, or zero.
func (l *Ledger) UpUntil() stamp.Time {
	if up := l.Uptime.Intervals; len(up) > 0 {
		return up[len(up)-1].To
	}
	return 0
}

// Follow makes a Ledger that is only read say what another did.
func (l *Ledger) Follow(e *Extract, upUntil stamp.Time) {
	l.Restarts.Restarts, l.Restarts.old = e.Latest, e.Old
	l.Uptime.Intervals = append(l.Uptime.Intervals[:0], e.Uptime...)
	if up := l.Uptime.Intervals; len(up) > 0 {
		up[len(up)-1].To = upUntil
	}
}
