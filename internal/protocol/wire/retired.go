package wire

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// The messages by which the surviving regions end a retired region's history.

// Holding says how much a replica has of a retired region's writes. The sender
// takes no more from that region itself, and has journalled what it reports.
type Holding struct {
	Origin stamp.Region
	// Ask wants the receiver's Holding in return, with the same Round.
	Ask   bool
	Round uint64
	Epoch uint64
	Held  Positions
	Extent
}

func (m *Holding) walk(c *codec) {
	small(c, &m.Origin, stamp.MaxRegions)
	c.flags(&m.Ask)
	c.fixed(&m.Round)
	c.uint(&m.Epoch)
	c.positions(&m.Held)
	c.extent(&m.Extent)
}

// Extent is how far a retired region's writes have come.
type Extent struct {
	// Watermark is a time up to which all are held, and Shown one up to which
	// new sessions may have been shown them.
	Watermark, Shown stamp.Time
	// Gap is a stretch that came in compacted form. At a time strictly inside it, writes
	// are missing whose replacements come later.
	Gap stamp.Interval
}

// InGap reports whether a history that ended at t would lack writes.
func (e *Extent) InGap(t stamp.Time) bool { return e.Gap.From < t && t < e.Gap.To }

// Add makes e the extent of two replicas together, which hold the same positions.
func (e *Extent) Add(o *Extent) {
	e.Shown = max(e.Shown, o.Shown)
	e.Gap = stamp.Interval{From: max(e.Gap.From, o.Gap.From), To: min(e.Gap.To, o.Gap.To)}
}

func (c *codec) extent(e *Extent) {
	c.time(&e.Watermark)
	c.time(&e.Shown)
	c.time(&e.Gap.From)
	c.time(&e.Gap.To)
}

// Drained tells an aggregator that every replica of a shard, in every surviving
// region, holds the same writes of a retired region.
type Drained struct {
	Origin stamp.Region
	Extent
}

func (m *Drained) walk(c *codec) {
	small(c, &m.Origin, stamp.MaxRegions)
	c.extent(&m.Extent)
}

// Seals lists the retired regions whose history has ended. Pings carry it, and
// journals hold it.
type Seals struct {
	// Sealed has a bit for each such region, and Final the time at which it ends.
	Sealed uint8
	Final  stamp.Vector
}

func (m *Seals) walk(c *codec) {
	small(c, &m.Sealed, 1<<stamp.MaxRegions)
	c.vector(&m.Final)
}

// Exceeded reports whether v is past the final time of a sealed region.
func (m *Seals) Exceeded(v *stamp.Vector) bool {
	for r := 0; m.Sealed>>r != 0; r++ {
		if m.Sealed&(1<<r) != 0 && v[r] > m.Final[r] {
			return true
		}
	}
	return false
}

// Clamp lowers v to the final time of each sealed region.
func (m *Seals) Clamp(v *stamp.Vector) {
	for r := 0; m.Sealed>>r != 0; r++ {
		if m.Sealed&(1<<r) != 0 {
			v[r] = min(v[r], m.Final[r])
		}
	}
}
