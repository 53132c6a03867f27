package gateway

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The client of a write without an ID may give up on it, and write its key again elsewhere. So a
// write that is late, having waited on this machine, gets the version that it could have had on
// arrival. It beats all that had been acknowledged by then, for which its replicas give a ceiling,
// and its connection's earlier writes. Any other write may beat it, as one that was concurrent.
//
// That is not always early enough: its session may have read since, or a version may have led the
// clock. The guards in stall.go and superseded.go are for those.

const (
	// leastPatience is less than any client waits before it gives up on a write.
	leastPatience = 10 * ms
	// maxMargin is how long after its arrival a write may be dated, for the sake of clocks, and need
	// no guard. After a long wait, a fifth of that is allowed.
	maxMargin = 16 * ms
	// maxSideBySide bounds the memory of a Line that never catches up.
	maxSideBySide = 1 << 12
)

// dated is a look that is made for a write, and so is judged by when that arrived.
type dated struct {
	look
	yielding *yielding
}

// peekBlind starts a round that only finds the versions to beat.
func (d *dated) peekBlind(g *Gateway) {
	d.request.Cut, d.request.Read.Blind = stamp.Vector{}, true
	g.startRound(d.Op, wire.Peek)
}

// Line is what a node keeps of one connection's writes. Only the node touches it.
type Line struct {
	// dated is the latest date that one was given, and written covers their versions.
	dated, written stamp.Time
	// sideBySide has the times of the versions of those that were, while later ones may have waited.
	sideBySide []stamp.Time
	// number, unless zero, names it in resend.go.
	number uint64
}

// lineOf returns the Op's Line, or one of its own.
func lineOf(op *Op) *Line {
	if op.Line == nil {
		return new(Line)
	}
	return op.Line
}

// waited returns how long the Op has surely been on this machine.
func (g *Gateway) waited(op *Op) stamp.Time {
	if op.ArrivedBy == 0 {
		return 0
	}
	return max(g.env.Mono-MonoOrigin-op.ArrivedBy, 0)
}

// late reports whether a write is to be dated by its arrival. An expiry applies to the value that it finds.
func (g *Gateway) late(op *Op) bool {
	return g.waited(op) > leastPatience && !op.BehindRead && !op.is(undated)
}

// ReadsToo reports whether a plain write has told its session what a key held, as a delete does by its count.
func (op *Op) ReadsToo() bool { return op.heedsMarks() || op.Yielded() }

// arrival returns a time that no stamp of this region had passed when the Op arrived. It is
// stamp.Never if the clocks are in doubt.
func (g *Gateway) arrival(op *Op) stamp.Time {
	return min(g.clock.LatestAgo(min(g.waited(op), nodeview.MaxLateness))+g.env.Tuning.Heartbeat, stamp.Never)
}

// ceiling returns a time that covers the writes of the Op's keys which came before it. Another
// region's clocks give none, and nor do those that have leapt since it asked.
func (g *Gateway) ceiling(d *dated) stamp.Time {
	if !g.late(d.Op) || d.Far || g.arrival(d.Op) > d.request.Read.Arrived+leastPatience {
		return stamp.Never
	}
	ceiling := max(d.ceiling, lineOf(d.Op).written)
	counted := func(r Result) bool { return r.Found && r.Version.Time > ceiling }
	if d.heedsMarks() && (len(d.marks)+len(d.commits) > 0 || slices.ContainsFunc(d.Results, counted)) {
		return stamp.Never // a delete must beat each value that it counts
	}
	return ceiling
}

// pastOf returns a time that covers the versions in the Op's past.
func (g *Gateway) pastOf(d *dated) stamp.Time {
	seen := d.Token.Now
	if d.heedsMarks() {
		seen = max(seen, d.now)
	}
	if !g.late(d.Op) || seen > g.env.Present() {
		return seen
	}
	return d.Beats // its stamp lifts its readers above the rest
}

// dateOf returns the least time for the version of a write without an ID. A loss would hide an earlier one.
func (g *Gateway) dateOf(op *Op) stamp.Time {
	if !g.late(op) && g.countsInHome(op) { // a write that its count has missed should beat it
		return min(max(g.env.Now-g.sinceSubmit(op), lineOf(op).dated, g.env.Era+1), g.env.Now)
	} else if !g.late(op) {
		return g.env.Now
	}
	return min(max(g.arrival(op), lineOf(op).dated, g.env.Era+1), g.env.Now)
}

// timeOf returns the time for that version.
func (g *Gateway) timeOf(d *dated) stamp.Time {
	switch {
	case d.version.Time != 0:
		return d.version.Time
	case d.yielding != nil:
		return d.yielding.at
	}
	return max(g.pastOf(d)+token.AboveToken, min(d.top, g.ceiling(d))+1, g.dateOf(d.Op))
}

// datedByArrival reports whether a write is late, and loses to all that its client can have made since.
func (g *Gateway) datedByArrival(d *dated) bool {
	waited := g.waited(d.Op)
	margin := g.timeOf(d) - (g.env.Now - min(waited, nodeview.MaxLateness))
	return g.late(d.Op) && margin <= max(maxMargin, waited/5)
}

// chooseVersion gives a write without an ID its version, unless it has one.
func (g *Gateway) chooseVersion(d *dated) {
	if d.version.Time == 0 {
		g.giveVersion(d.Op, g.timeOf(d))
	}
}

// giveVersion gives it one of this time.
func (g *Gateway) giveVersion(op *Op, at stamp.Time) {
	op.version = g.chosenIDs.next(at)
	line := lineOf(op)
	line.dated = g.dateOf(op)
	if op.Queued == 0 && op.Gap.Ago == 0 && g.env.Now-g.waited(op) > line.written {
		line.sideBySide = nil
	} else if len(line.sideBySide) == maxSideBySide {
		line.sideBySide = slices.Delete(line.sideBySide, 0, maxSideBySide/2)
	}
	if last := len(line.sideBySide) - 1; op.SideBySide && (last < 0 || line.sideBySide[last] != op.version.Time) {
		line.sideBySide = append(line.sideBySide, op.version.Time)
	}
	op.joinLine()
}

// joinLine has the later writes of a connection count this one among the earlier.
func (op *Op) joinLine() {
	if op.Line != nil {
		op.Line.written = max(op.Line.written, op.version.Time)
	}
}

// owns reports whether a version of that time is one that the Op's connection has lately been given.
func (op *Op) owns(at stamp.Time) bool {
	_, own := slices.BinarySearch(op.Own, at)
	return own || at == lineOf(op).written || slices.Contains(lineOf(op).sideBySide, at)
}
