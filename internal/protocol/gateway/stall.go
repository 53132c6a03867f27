package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Busy machines stall too often to refuse every write without an ID that has waited through a
// stall, as after a pause. Most are dated by their arrival; see late.go. If one cannot be, and its
// first round finds a write from its wait, it may neither beat that nor be acknowledged below it.
// It is refused, unless the key is soon written once more. That write surely did not come first,
// so this one can lie just below it, and undoes nothing.

// yieldFor is how long after a stall a write may wait for its key to be written again.
// A plain write's two rounds may take as long.
const yieldFor = 2 * nodeview.ReadWait

// stall is a time in which the node did not run.
type stall struct {
	// to is its end by the monotonic clock, and toClock turns that into cluster time.
	to, toClock stamp.Time
}

// stallOf returns the last stall if the Op had arrived before its end, and when it had.
func (g *Gateway) stallOf(op *Op) (_ *stall, arrived stamp.Time) {
	s, arrived := &g.pauses.stall, op.ArrivedBy+MonoOrigin
	if op.ArrivedBy == 0 || arrived >= s.to {
		return nil, 0
	}
	if s.toClock == 0 {
		s.toClock = g.env.Now - g.env.Mono
	}
	return s, arrived
}

// needsGuard reports whether a write that has no first round must have one, to find what it may undo.
func (g *Gateway) needsGuard(op *Op) bool { return op.SideBySide && g.hasWaited(op) }

// hasWaited reports whether a write may have stood still for so long that its client has given up.
func (g *Gateway) hasWaited(op *Op) bool {
	s, _ := g.stallOf(op)
	return s != nil || op.Queued != 0 || op.Gap.Ago != 0
}

// gaveSinceStall reports whether this node chose a version after its last stall. Such writes do
// not count against those that waited in it, or only the first of each key would be made.
func (g *Gateway) gaveSinceStall(v stamp.Version) bool {
	s := &g.pauses.stall
	return v.Time > s.to+s.toClock && g.chosenIDs.gave(v)
}

// hides reports whether the record that a key shows would hide a write that yields. The key's
// highest version will not do: that may be invisible yet, or never commit. Readers of the
// write's other keys learn of the record's version only by a stamp, so it must not lead.
func (g *Gateway) hides(d *dated, shown *mvcc.Record) bool {
	return shown != nil && d.mayLieBelow(shown.Flags&mvcc.Dead != 0) &&
		shown.Version.Time > d.yielding.at+1 && (len(d.Keys) == 1 || shown.Version.Time <= g.env.Now)
}

// endYield makes a write depend on what hides it, so that no view has it without that.
func (g *Gateway) endYield(w *write) {
	w.Token.Saw(&w.past, w.now)
	w.Results[0].Found = w.yielding.found
}

// yielding is what a write keeps from a first round that found one which it may undo.
type yielding struct {
	// at is the time of its version. Each key that was written after must first get a later one.
	after, at stamp.Time
	// until is when it gives up.
	until stamp.Time
	// found is a delete's answer, unless its decider counts it. Saw is then the version of that value.
	found bool
	saw   stamp.Version
}

// yield has such a write look again at the next tick, or refuses it. A write must lie above what
// it has read. So a delete first ends its reading, and others that read cannot wait.
func (g *Gateway) yield(w *write) {
	if w.readsToo && !w.is(erases) {
		g.refuse(w.Op, errOvertaken)
		return
	}
	if w.yielding == nil {
		s, arrived := g.stallOf(w.Op)
		w.yielding = &yielding{after: arrived + leastPatience + s.toClock, at: g.timeOf(&w.dated), until: s.to + yieldFor}
		w.yielding.found, w.yielding.saw = w.Results[0].Found, w.Results[0].shownVersion()
		w.deadline, w.Outlines, w.yielded = max(w.deadline, w.yielding.until+g.writeWait(w.Op)), true, true
	}
	if g.env.Mono > w.yielding.until {
		g.refuse(w.Op, errOvertaken)
		return
	}
	w.beginAgain(errOvertaken)
}

// Yielded reports whether a write has waited for its key to be written again.
func (op *Op) Yielded() bool { return op.yielded }
