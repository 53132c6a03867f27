package cut

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// keepOutages is for how long, at least, a reported outage counts.
const keepOutages = outAfter / 4

// outages are the times that shards have lately said that they refuse. The replicas of a
// group hear of those one by one, so a report without them takes nothing back at once.
type outages struct {
	// newer has those that were reported since Aggregator.listened was since, and older those just before.
	older, newer [stamp.MaxRegions]stamp.Intervals
	since        stamp.Time
}

func (o *outages) add(refused *[stamp.MaxRegions]stamp.Intervals, listened stamp.Time) {
	if listened-o.since > keepOutages {
		*o = outages{older: o.newer, since: listened}
	}
	for r, times := range refused {
		o.newer[r] = o.newer[r].Union(times...)
	}
}

// stopBefore keeps the cut from resting in an outage, since every session would take that time
// on. It stays where it was while that group was down.
func (o *outages) stopBefore(cut *stamp.Vector) {
	for r, t := range cut {
		for _, in := range o.older[r].Union(o.newer[r]...) {
			if in.From < t && t <= in.To {
				cut[r] = in.From
			}
		}
	}
}
