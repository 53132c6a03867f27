package topology

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// LeftLoss says that writes of a prefix may have been lost before its scope changed. Its new
// shards know nothing of that, and would answer a miss where the old ones answered LOST.
type LeftLoss struct {
	Prefix string `json:"prefix"`
	// At, unless zero, began the era of the latest loss.
	At stamp.Time `json:"at,omitempty"`
	// Gone has a bit for each region of a scope whose regions were all retired.
	Gone RegionSet `json:"gone,omitempty"`
	// Outages has the times of each region that those shards refused. A restore leaves no other record.
	Outages [stamp.MaxRegions]stamp.Intervals `json:"outages,omitzero"`
}

// Merge adds what another record says. It keeps only the latest outages.
func (l *LeftLoss) Merge(more *LeftLoss) {
	l.At, l.Gone = max(l.At, more.At), l.Gone|more.Gone
	for r, times := range more.Outages {
		all := l.Outages[r].Union(times...)
		l.Outages[r] = all[max(len(all)-stamp.MaxRecent, 0):]
	}
}

// Refuses reports whether one of the times lies in an outage.
func (l *LeftLoss) Refuses(times stamp.Vector) bool {
	for r, t := range times {
		if l.Outages[r].Has(t) {
			return true
		}
	}
	return false
}

// Covers reports whether key has the prefix.
func (l *LeftLoss) Covers(key []byte) bool { return (&Scope{Prefix: l.Prefix}).Covers(key) }

// withLoss returns a list with one entry for each prefix. If that is full, one entry
// for all keys takes its place.
func withLoss(list []LeftLoss, more LeftLoss) []LeftLoss {
	if more.At == 0 && more.Gone == 0 && len(slices.Concat(more.Outages[:]...)) == 0 {
		return list
	}
	if len(list) >= MaxScopes {
		more.Prefix = ""
	}
	rest := slices.DeleteFunc(slices.Clone(list), func(old LeftLoss) bool {
		covered := more.Covers([]byte(old.Prefix))
		if covered {
			more.Merge(&old)
		}
		return covered
	})
	return append(rest, more)
}
