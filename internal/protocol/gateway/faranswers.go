package gateway

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A Sync may give its session a time that this region has yet to receive, and a far call one that
// the scope's other regions have yet to report.
// If a cut or a death came first, the floor here would stay short of it, and the session could
// write no key. So the answer waits for the floor. If the region falls silent instead, the call
// is refused, which leaves the session as it was, and its retry goes to another of the scope's.

// A write or a plain decision that its key's home has made is answered only once this region's plain reads are
// sure to show it. So after the floor has come, its past is announced to the key's group; see replica/announce.go.
// So is that of a decision with a token, but that is still answered if that fails.

// farAnswer is an Op that has succeeded, and has given up its slot.
type farAnswer struct {
	op *Op
	// since is when it succeeded, and due when it stops waiting for the floor.
	since, due stamp.Time
}

// holdsAnswer reports whether it has kept an Op that has succeeded, to deliver it later.
func (g *Gateway) holdsAnswer(op *Op) bool {
	if _, awaits := g.answerAwaits(op, 0); !awaits && !g.announces(op) {
		return false
	}
	g.far.answers = append(g.far.answers, farAnswer{op, g.env.Mono, min(g.env.Mono+nodeview.MaxHold, op.since+FarLimit)})
	return true
}

// answerAwaits returns a region for which an Op's answer has a time beyond the floor. A floor
// does not count if it is further behind than an answer may wait, or has long stood still.
// One that is not held back counts only for a Sync, and for as long as a read may wait unless a cut seems
// to have begun. A far call to a near region would take twice as long.
func (g *Gateway) answerAwaits(op *Op, waited stamp.Time) (r stamp.Region, awaits bool) {
	past, floor, counted := op.Token.Past(), g.env.Floor(), g.env.Hold.Regions
	if g.mustAnnounce(op) {
		return g.env.Awaits(&past, g.local.Horizon)
	}
	if op.inHome() { // so that this region's reads show what it has been told of
		counted |= 1 << op.decidedIn
	}
	if op.Kind == Sync && (waited < nodeview.ReadWait || !g.hearsAll(op.answeredIn)) {
		counted = math.MaxUint8
	}
	for r := range past {
		// A node that has just started has no floor yet, which is not one that stands still.
		coming := floor[r] == 0 && op.decides() && g.env.Mono < g.startedAt+2*nodeview.StaleAfter
		if counted&(1<<r) == 0 || !coming && (floor[r] < g.env.Now-nodeview.StaleAfter || max(past[r], g.env.Cut[r]) > floor[r]+nodeview.MaxHold) {
			past[r] = 0
		}
	}
	return g.env.Awaits(&past, g.local.Horizon)
}

func (g *Gateway) hearsAll(regions uint8) bool {
	for r := range topology.RegionsIn(regions &^ (1 << g.home)) {
		if g.env.Map.Live(r) && g.listen(r) != nodeview.Heard {
			return false
		}
	}
	return true
}

func (g *Gateway) releaseAnswers() {
	g.far.answers = slices.DeleteFunc(g.far.answers, func(a farAnswer) bool {
		switch r, awaits := g.answerAwaits(a.op, g.env.Mono-a.since); {
		case awaits && g.unheard&a.op.answeredIn != 0:
			g.withdrawAnswer(a.op, stamp.Region(bits.TrailingZeros8(g.unheard&a.op.answeredIn)))
		case awaits && g.unheard&(1<<r) != 0 && g.mustAnnounce(a.op):
			g.withdrawAnswer(a.op, r)
		case awaits && g.env.Mono < a.due:
			return false
		case awaits && g.mustAnnounce(a.op):
			g.counts.Refusals++
			a.op.Err = errUnshown
		case g.announces(a.op):
			g.announce(a.op)
			return true
		}
		g.conclude(a.op)
		return true
	})
}

var errUnshown = fmt.Errorf("%w the key's home has answered, but this region could not show that in time; the write may have taken effect", ErrTryAgain)

// isShownOnceAnswered reports whether an Op's answer promises that its region's plain reads show it.
func (op *Op) isShownOnceAnswered() bool {
	return op.is(writes) && (op.Plain || op.far.homed && !op.is(ticketed))
}

func (g *Gateway) mustAnnounce(op *Op) bool {
	return op.isShownOnceAnswered() && op.inHome() && g.isDecidedElsewhere(op)
}

// announces reports whether an Op must, or else may have written and is within the floor.
func (g *Gateway) announces(op *Op) bool {
	if op.Kind == Decide && op.far.polled && g.env.Scopes.Of(op.Keys[0]).Has(g.home) { // every shard is told; see handover.go
		return false
	}
	if g.mustAnnounce(op) {
		return true
	}
	if !op.decides() || !g.isDecidedElsewhere(op) || !keycmd.Writes(op.request.Write.Record.Value) {
		return false
	}
	_, awaits := g.env.Awaits(new(op.Token.Past()), g.local.Horizon)
	return !awaits
}

// isDecidedElsewhere reports whether a key's home is another region than the one that its plain reads go to.
func (g *Gateway) isDecidedElsewhere(op *Op) bool {
	if set := g.env.Scopes.Of(op.Keys[0]); !set.Has(g.home) {
		return g.routeTo(set, op).regions[0] != op.decidedIn
	}
	return op.decidedIn != g.home
}

// checkShowable refuses, while nothing has been done, a call whose announcement would wait in vain for the floor.
func (g *Gateway) checkShowable(op *Op) error {
	r := op.decidedIn
	if op.isShownOnceAnswered() && g.isDecidedElsewhere(op) && max(g.env.Floor()[r], g.local.Horizon(r)) < g.env.Now-nodeview.StaleAfter {
		return fmt.Errorf("%w the key is homed in region %s, whose writes this region cannot show yet; nothing was done", ErrTryAgain, g.regionName(r))
	}
	return nil
}

// announce delivers an Op after a read in each of its keys' shards that announces it.
func (g *Gateway) announce(made *Op) {
	must, keys := g.mustAnnounce(made), slices.Clone(made.Keys)
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(g.shardOf(a), g.shardOf(b)) })
	keys = slices.CompactFunc(keys, func(a, b []byte) bool { return g.shardOf(a) == g.shardOf(b) })
	left := len(keys)
	for key := range slices.Chunk(keys, 1) {
		g.Submit(&Op{Kind: Get, Keys: key, Token: made.Token, Plain: true, MaxValue: 1, announces: true, Done: func(read *Op) {
			if read.Err != nil && must {
				made.Err = errUnshown
			}
			if left--; left == 0 {
				g.conclude(made)
			}
		}})
	}
}

// withdrawAnswer refuses an Op after all, as if its far parts had got no answer.
func (g *Gateway) withdrawAnswer(op *Op, silent stamp.Region) {
	g.counts.Refusals++
	for i := range op.parts {
		op.parts[i].done = !op.parts[i].isFar()
	}
	op.Err = fmt.Errorf("%w region %s fell silent as it answered", ErrTryAgain, g.regionName(silent))
	if op.MayHaveWritten() {
		op.Err = fmt.Errorf("%w; the write may have taken effect, so send it again with the same token and ID", op.Err)
	}
}
