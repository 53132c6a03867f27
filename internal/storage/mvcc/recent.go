package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// recentBytes sums archived tombstones by the second of their Lapse. Those of the last
// minute are on disk because of the rate of writes, and older ones because a purge waits.
type recentBytes struct {
	shortLived, all bySecond
	ever            int64
}

type bySecond [recentSeconds]struct {
	second stamp.Time
	bytes  int64
}

// add does not count as short-lived an Absence, the delete of a key that was absent, or the end of one that
// was old. Those have their own allowance, or free more than they take, and must not keep writes out.
func (r *recentBytes) add(key []byte, tombstone *Record) {
	second, size := Lapse(tombstone)/stamp.Second, int64(table.Size(key, tombstone))
	r.ever += size
	r.all.add(second, size)
	h := historyOf(tombstone)
	lived := tombstone.Expires - max(tombstone.Version.Time, h.lastDot(), h.miss.Through)
	hadRow := slices.ContainsFunc(h.rows, func(r row) bool { return r.digest != absentDigest })
	if h.digest == absentDigest || lived > recentSeconds*stamp.Second || tombstone.Expires <= h.own.Max() && h.priorDots.Empty() && h.beaten.Empty() && !hadRow {
		return
	}
	r.shortLived.add(second, size)
}

func (r *recentBytes) sum(now stamp.Time) int64 { return r.shortLived.sum(now) }

func (b *bySecond) add(second stamp.Time, size int64) {
	slot := &b[second%recentSeconds]
	if slot.second < second {
		slot.second, slot.bytes = second, 0
	}
	if slot.second == second {
		slot.bytes += size
	}
}

func (b *bySecond) sum(now stamp.Time) (bytes int64) {
	for _, slot := range b {
		if slot.second > now/stamp.Second-recentSeconds {
			bytes += slot.bytes
		}
	}
	return bytes
}

// RecentlyArchived returns the bytes of the tombstones of short-lived keys that are on disk, and about a minute old or less.
func (r *Reclaimer) RecentlyArchived(now stamp.Time) int64 { return r.recent.sum(now) }

// Aged returns the bytes of all archived tombstones that have ever come to be older, whether or not they have been purged.
func (r *Reclaimer) Aged(now stamp.Time) int64 { return r.recent.ever - r.recent.all.sum(now) }
