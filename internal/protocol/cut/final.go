package cut

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Ending gathers how far each shard has the writes of one retired region.
type Ending map[keyspace.Shard]wire.Extent

// Final returns the time at which the region's history ends, once every one of so
// many shards has reported. That is the latest time that all of them hold, outside
// every gap. It is later only if a cut had passed a group that was out.
func (e Ending) Final(shards int) (final stamp.Time, known bool) {
	if len(e) < shards {
		return 0, false
	}
	held, shown := stamp.Never, stamp.Time(0)
	for _, extent := range e {
		held, shown = min(held, extent.Watermark), max(shown, extent.Shown)
	}
	for lowered := true; lowered; {
		lowered = false
		for _, extent := range e {
			if extent.InGap(held) {
				held, lowered = extent.Gap.From, true
			}
		}
	}
	return max(held, shown), true
}
