package mvcc

import (
	"cmp"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// SetDots gives a set or a delete that has no history the dots that it stands for.
func SetDots(write *Record, dots stamp.Dots) {
	write.History = (&history{past: past{writes: writes{own: dots}}}).appendTo(nil, write)
}

// StampOf returns the stamp of the last copy of a settled set or delete, or stamp.Never if that is not known.
func StampOf(write *Record) stamp.Time {
	if write.Flags&Filled != 0 {
		return stamp.Never
	}
	return cmp.Or(historyOf(write).own.Max(), stamp.Never)
}
