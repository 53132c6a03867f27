package replica

// Cause is why a replica asked for missing writes.
type Cause uint8

// The Causes.
const (
	// ThirdLate is for a local peer's own writes, which the other peer has reported.
	ThirdLate Cause = iota
	// The next five take another region's writes from a local peer, since their direct stream
	// is silent, holds up a read, holds up the regional cut, is outrun, or leaves it a backlog.
	StreamSilent
	ReadWaits
	CutWaits
	Outrun
	Backlog
	// Detour takes them from a third region.
	Detour
	causes
)

// CauseNames are those of metrics and reports.
var CauseNames = [causes]string{"third", "silent", "read", "cut", "outrun", "backlog", "detour"}

func (c *Counters) countRepair(why Cause) {
	c.Repairs++
	c.RepairsBy[why]++
}
