package topology

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// LeftLossFormat rises with each new field of LeftLoss. The operator's program gathers those
// from the nodes, and would drop any that it does not know.
const LeftLossFormat = 2

// LeftLoss says that writes of a prefix may have been lost before its scope changed. Its new
// shards know nothing of that, and would answer a miss where the old ones answered LOST.
type LeftLoss struct {
	Prefix string `json:"prefix"`
	// At, unless zero, began the era of the latest loss.
	At stamp.Time `json:"at,omitempty"`
	// Gone has a bit for each region of a scope whose regions were all retired. No shard
	// is left to record that loss, so the table itself begins the era.
	Gone RegionSet `json:"gone,omitempty"`
	// Outages has the times of each region that those shards refused. A restore leaves no other record.
	Outages [stamp.MaxRegions]stamp.Intervals `json:"outages,omitzero"`
	// Narrow has, for each region, the losses that At leaves out.
	Narrow [stamp.MaxRegions]NarrowLoss `json:"narrow,omitzero"`
	// Decisions is only in reports. The table keeps it in its Homes.
	Decisions Handover `json:"decisions,omitzero"`
}

// NarrowLoss is one of writes on which no other depends, so that a token's own times tell
// whether it saw them. They lie after Recovered and up to End. At began its era, or is zero for none.
type NarrowLoss struct {
	At        stamp.Time `json:"at,omitempty"`
	Recovered stamp.Time `json:"recovered,omitempty"`
	End       stamp.Time `json:"end,omitempty"`
}

func (l NarrowLoss) with(more NarrowLoss) NarrowLoss {
	if l.At == 0 || more.At == 0 {
		return cmp.Or(l, more)
	}
	return NarrowLoss{max(l.At, more.At), min(l.Recovered, more.Recovered), max(l.End, more.End)}
}

// Merge adds what another record says. It keeps only the latest outages.
func (l *LeftLoss) Merge(more *LeftLoss) {
	l.At, l.Gone = max(l.At, more.At), l.Gone|more.Gone
	l.Decisions.Merge(more.Decisions)
	for r, times := range more.Outages {
		all := l.Outages[r].Union(times...)
		l.Outages[r] = all[max(len(all)-stamp.MaxRecent, 0):]
		l.Narrow[r] = l.Narrow[r].with(more.Narrow[r])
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
	if more.At == 0 && more.Gone == 0 && more.Narrow == [stamp.MaxRegions]NarrowLoss{} && len(slices.Concat(more.Outages[:]...)) == 0 {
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

// AbandonedAt returns the latest era that the table has begun with all of these regions gone, or zero.
func (s *Scopes) AbandonedAt(gone RegionSet) (at stamp.Time) {
	for i := 0; s != nil && i < len(s.Losses); i++ {
		if l := &s.Losses[i]; l.Gone != 0 && l.Gone&gone == gone {
			at = max(at, l.At)
		}
	}
	return at
}

// Era returns the latest that the table has begun, or zero.
func (s *Scopes) Era() stamp.Time { return s.AbandonedAt(0) }

// Abandons returns the regions that the changing prefix leaves if all are retired, and otherwise zero.
func (s *Scopes) Abandons(m *Map) RegionSet {
	if old := s.Regions(s.Change.Prefix); m.Abandoned(old) {
		return old
	}
	return 0
}
