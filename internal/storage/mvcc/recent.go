package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// recentBytes sums the archived tombstones of short-lived keys by the second of their Lapse. Those of the last
// minute are on disk because of the rate of writes, and older ones because a purge waits.
type recentBytes struct {
	slots [recentSeconds]struct {
		second stamp.Time
		bytes  int64
	}
	ever int64
}

// add leaves out an Absence, the delete of a key that was absent, and the end of one that was old.
// Those have their own allowance, or free more than they take, and must not keep writes out.
func (r *recentBytes) add(key []byte, tombstone *Record) {
	h := historyOf(tombstone)
	lived := tombstone.Expires - max(tombstone.Version.Time, h.lastDot(), h.miss.Through)
	hadRow := slices.ContainsFunc(h.rows, func(r row) bool { return r.digest != absentDigest })
	if h.digest == absentDigest || lived > recentSeconds*stamp.Second || tombstone.Expires <= h.own.Max() && h.priorDots.Empty() && h.beaten.Empty() && !hadRow {
		return
	}
	second, size := Lapse(tombstone)/stamp.Second, int64(table.Size(key, tombstone))
	r.ever += size
	slot := &r.slots[second%recentSeconds]
	if slot.second < second {
		slot.second, slot.bytes = second, 0
	}
	if slot.second == second {
		slot.bytes += size
	}
}

func (r *recentBytes) sum(now stamp.Time) (bytes int64) {
	for _, slot := range r.slots {
		if slot.second > now/stamp.Second-recentSeconds {
			bytes += slot.bytes
		}
	}
	return bytes
}

// RecentlyArchived returns the bytes of the tombstones of short-lived keys that are on disk, and about a minute old or less.
func (r *Reclaimer) RecentlyArchived(now stamp.Time) int64 { return r.recent.sum(now) }

// EverArchived is RecentlyArchived for all time, whether or not they have been purged.
func (r *Reclaimer) EverArchived() int64 { return r.recent.ever }
