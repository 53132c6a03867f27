package mvcc

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// SetDots gives a set or a delete that has no history the dots that it stands for.
func SetDots(write *Record, dots stamp.Dots) {
	write.History = (&history{own: dots}).appendTo(nil, write)
}
