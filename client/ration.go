package client

import "time"

// ration limits the extra copies of large commands. A slow link looks like silence, and copies
// would take it from the commands that are still on their way. So copies draw on a small rate.
// One that is answered first shows that the link had room, and gives its share back.
// Updates may race; losing one costs one copy.
type ration struct{ usedUntil atomicDuration }

func (c *call) share() time.Duration {
	if len(c.text) < bulkBytes {
		return 0
	}
	return time.Duration(len(c.text)) * byteShare
}

// take reports whether the call may be copied now.
func (r *ration) take(cmd *call, now instant) bool {
	if cmd.share() == 0 {
		return true
	}
	until := r.usedUntil.Load()
	if until >= now+rationAhead {
		return false
	}
	r.usedUntil.Store(max(until, now) + cmd.share())
	return true
}

func (r *ration) giveBack(cmd *call) { r.usedUntil.Store(r.usedUntil.Load() - cmd.share()) }
