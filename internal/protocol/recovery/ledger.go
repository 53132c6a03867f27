package recovery

import (
	"math/rand/v2"

	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Ledger is a node's record of its cluster's restarts, and of when its region was serving.
// All its Gates go by it.
type Ledger struct {
	Restarts Restarts
	// Uptime is that of this region.
	Uptime Uptime
	// ReplayedUp is where the uptime in the journal ended when the node started,
	// and JournalledUp is the last local watermark that has been written since.
	ReplayedUp, JournalledUp stamp.Time
	// ReplayedSlack is the highest ceiling of a replica whose journal is not exact.
	ReplayedSlack stamp.Time
	// ReplayedCeiling is the highest in the journal. Replicas that wait for it resume together.
	ReplayedCeiling stamp.Time
	// stalledAbroad is the furthest at which the cut of another region has stood still.
	stalledAbroad stamp.Vector

	view *nodeview.View
	out  *disk.Output
	dice *rand.Rand
}

// NewLedger returns an empty Ledger, which keeps view.Restart and journals to out.
func NewLedger(view *nodeview.View, out *disk.Output, dice *rand.Rand) Ledger {
	return Ledger{view: view, out: out, dice: dice}
}

// Suspect says that the region's disks may lack a history up to t.
func (l *Ledger) Suspect(t stamp.Time) {
	if t > l.Restarts.Suspect {
		l.Restarts.Suspect, l.Restarts.suspectAt = t, l.view.Mono
		l.Restarts.Changes++
	}
}

// Reached returns how far the node's journal shows it serving, for others to remember.
func (l *Ledger) Reached() stamp.Time {
	if l.Restarts.firstUp == 0 && l.JournalledUp > l.ReplayedUp {
		l.Restarts.firstUp = l.JournalledUp
	}
	return l.JournalledUp
}

// HearReached takes another node's memory of Reached, and reports whether that is further
// past the journal's end than was known.
func (l *Ledger) HearReached(t stamp.Time) (outran bool) {
	own := &l.Restarts
	outran = t > max(l.ReplayedSlack, l.ReplayedUp, own.Cleared, own.Outran) && (own.firstUp == 0 || t < own.firstUp)
	if outran {
		own.Outran = t
	}
	return outran
}
