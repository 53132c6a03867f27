package nodeview

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// frontier is the furthest that a node knows anybody to hold another region's writes.
// It rises with every message of a stream, whichever way that comes. So it stands
// still only if that region is cut off.
type frontier struct {
	rising
	// direct is how far the region's own streams have come. A third region that is a shorter way
	// round runs ahead of them, and reports so seldom that the frontier stands still in between.
	direct rising
	// floor is the region's entry of the floor, which last rose at floorRoseAt.
	floor, floorRoseAt stamp.Time
}

// rising is a time in another region's writes.
type rising struct {
	at stamp.Time
	// movedAt is the monotonic time since which it has stood still.
	movedAt stamp.Time
}

// note takes a time up to which somebody holds the region's writes.
func (f *rising) note(at, mono stamp.Time) {
	if at > f.at {
		f.at, f.movedAt = at, min(f.movedAt+catchUp*min(at-f.at, mono), mono)
	}
}

// stillFor returns how long both the frontier and the direct streams have stood still.
func (f *frontier) stillFor(mono stamp.Time) stamp.Time {
	return mono - max(f.movedAt, f.direct.movedAt)
}

// Hearing is how a region's writes are coming in.
type Hearing uint8

// A region is Late once its next message is overdue, and Unheard after twice that.
const (
	Heard Hearing = iota
	Late
	Unheard
)

// Inbound is what one active replica knows of another region's writes.
type Inbound struct {
	// Held is the furthest that it knows anybody to hold them, and Direct how far its own stream has come.
	Held, Direct stamp.Time
	// Patience is how long that stream's next message may take.
	Patience stamp.Time
}

// Hear brings region r's frontier up to date, and judges it. A node that has no
// active replica passes nil, and goes by the regional cut alone.
func (v *View) Hear(r stamp.Region, in *Inbound) Hearing {
	f, at, patience := &v.frontiers[r], v.Cut[r], SilentAfter
	if in != nil {
		at, patience = max(at, in.Held), in.Patience
		f.direct.note(in.Direct, v.Mono)
	}
	f.note(at, v.Mono)
	if floor := v.Floor()[r]; floor != f.floor {
		f.floor, f.floorRoseAt = floor, v.Mono
	}
	switch {
	case v.Tuning.Has(OverlookCuts):
	case f.at != 0 && f.stillFor(v.TickDueAt) > max(2*patience, SilentAfter):
		return Unheard
	case f.stillFor(v.Mono) > patience:
		return Late
	}
	return Heard
}
