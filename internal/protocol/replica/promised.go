package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/disk"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// With Syncs.Always, a watermark counts towards the regional cut only once it is on
// the disk. Local writes depend on the cut, and would be dropped if a loss of power
// took back the last that was heard of a region which never returns.

// syncedWatermark follows the watermark for other regions to the disk.
type syncedWatermark struct {
	// earlier is on the disk, and latest will be once sync has ended.
	earlier, latest stamp.Vector
	sync            disk.SyncNumber
}

// follow asks for a sync of a watermark that is being journalled, unless the last
// one is still under way.
func (w *syncedWatermark) follow(watermark *stamp.Vector, syncs *disk.Syncs) {
	if syncs.Done(w.sync) && *watermark != w.latest {
		*w = syncedWatermark{earlier: w.latest, latest: *watermark, sync: syncs.Next()}
		syncs.Want(w.sync)
	}
}

func (w *syncedWatermark) durable(syncs *disk.Syncs) stamp.Vector {
	if syncs.Done(w.sync) {
		return w.latest
	}
	return w.earlier
}

// promisedWatermark returns the watermark as far as it counts towards the cut.
func (s *journal) promisedWatermark() stamp.Vector {
	if !s.env.Syncs.Always {
		return s.watermark
	}
	promised := s.synced.durable(&s.env.Syncs)
	promised.Limit(&s.watermark)
	promised[s.home] = s.watermark[s.home]
	return promised
}
