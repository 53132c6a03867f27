package nodeview

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Brief is a View without its map and scopes. It holds no pointers, so it can be copied to another process.
type Brief struct {
	Now, Era, Restart stamp.Time

	mono, tickDueAt stamp.Time
	tuning          Tuning
	roll, cut       stamp.Vector
	hold            Hold
	retired         uint8
	seals           wire.Seals
	frontiers       [stamp.MaxRegions]frontier
}

// Brief sets b to the View as it stands.
func (v *View) Brief(b *Brief) {
	b.Now, b.Era, b.Restart, b.mono, b.tickDueAt, b.tuning = v.Now, v.Era, v.Restart, v.Mono, v.TickDueAt, v.Tuning
	b.roll, b.cut, b.hold, b.retired, b.seals, b.frontiers = v.Roll, v.Cut, v.Hold, v.Retired, v.Seals, v.frontiers
}

// Follow takes on a Brief, but for its time. It was made when this View's monotonic clock read at.
func (v *View) Follow(b *Brief, at stamp.Time) {
	shift := at - b.mono
	v.Era, v.Restart, v.TickDueAt, v.Tuning = b.Era, b.Restart, b.tickDueAt+shift, b.tuning
	v.Roll, v.Cut, v.Hold, v.Retired, v.Seals, v.frontiers = b.roll, b.cut, b.hold, b.retired, b.seals, b.frontiers
	for r := range v.frontiers {
		f := &v.frontiers[r]
		f.movedAt, f.direct.movedAt, f.floorRoseAt = f.movedAt+shift, f.direct.movedAt+shift, f.floorRoseAt+shift
	}
}

// KnowsAllOf reports whether the Brief has heard of every loss, restart and retirement that v has.
func (b *Brief) KnowsAllOf(v *View) bool {
	return b.Era >= v.Era && b.Restart >= v.Restart && v.Retired&^b.retired == 0 && v.Sealed&^b.seals.Sealed == 0
}
