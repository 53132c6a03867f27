package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// chosenIDs gives versions to the writes that come without an ID. Those of one
// microsecond are in the order of their writes.
//
// They must also lie far apart. A fill takes a version just above its miss's, and would
// beat a write that fell between the two.
type chosenIDs struct {
	// count goes up from a random start.
	count uint64
	// highest is the latest time given so far, and wrapped that when count last wrapped.
	highest, wrapped stamp.Time
}

// idStride leaves room for several fills, each above the last one's tombstone.
const idStride = 4*mvcc.MaxFillStep + 1

// next returns a version for the time at.
func (c *chosenIDs) next(at stamp.Time) stamp.Version {
	c.count += idStride
	if c.count < idStride {
		c.wrapped = c.highest
	}
	if at <= c.wrapped {
		at++ // the count's carry
	}
	c.highest = max(c.highest, at)
	return stamp.Version{Time: at, Rand: c.count}
}

// gave reports whether a version is one of the last 2^32 that next has returned.
func (c *chosenIDs) gave(v stamp.Version) bool {
	since := c.count - v.Rand
	return uint64(uint32(since))*idStride == since // a stride adds one to the low bits
}
