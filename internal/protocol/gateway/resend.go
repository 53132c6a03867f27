package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write with an old ID may be a retry, which must be made. Or it may have been delayed until its client
// gave up, and then it must not undo that client's later writes. Nothing in it tells which, and versions protect
// neither a decision nor a write from a decision. So if it would undo any, the node asks for it again.
// Only a client that still waits does that, and its write then counts as made at the resend.

// ErrResend asks for a write again.
var ErrResend = fmt.Errorf("%w a key has changed since this write's ID; if it is still wanted, send it to this node again with the same token and ID", ErrTryAgain)

// maxAsked bounds each half of the resends that a node remembers.
const maxAsked = 1 << 13

// resends has the writes that the node has asked for again, by ID.
type resends struct {
	newer, older map[stamp.Version]asked
	// lastAt is when it last asked, and lines counts the connections on which it has.
	lastAt stamp.Time
	lines  uint64
}

// asked says when that was, by the monotonic clock, and on which Line.
type asked struct {
	at   stamp.Time
	line uint64
}

func (r *resends) find(id stamp.Version) (a asked, found bool) {
	if a, found = r.newer[id]; !found {
		a, found = r.older[id]
	}
	return a, found
}

// askAgain returns the refusal of a write with an ID that would undo a later one.
func (g *Gateway) askAgain(op *Op) error {
	r := &g.resends
	if _, found := r.find(op.ID); found {
		return ErrResend
	}
	if r.newer == nil || len(r.newer) == maxAsked {
		r.newer, r.older = map[stamp.Version]asked{}, r.newer
	}
	if op.Line != nil && op.Line.number == 0 {
		r.lines++
		op.Line.number = r.lines
	}
	r.newer[op.ID], r.lastAt = asked{g.env.Mono, lineOf(op).number}, g.env.Mono
	return ErrResend
}

// askedAgain reports whether the node has asked for a write again.
func (g *Gateway) askedAgain(id stamp.Version) (a asked, found bool) {
	r := &g.resends
	if r.newer == nil || g.env.Mono-r.lastAt > g.env.Tuning.Grace { // all their IDs have lapsed
		r.newer, r.older = nil, nil
		return a, false
	}
	return r.find(id)
}

// resentAt returns when a write came, if that was in answer to askAgain, and otherwise zero. One that
// waited in a pause, or that came on another connection just then, may only be a second delayed copy.
func (g *Gateway) resentAt(op *Op) stamp.Time {
	a, found := g.askedAgain(op.ID)
	if found && a.line != lineOf(op).number {
		a.at += nodeview.ReadWait
	}
	if !found || op.since <= a.at || g.waitedInPause(op) {
		return 0
	}
	return g.env.Now - (g.env.Mono - op.since)
}

func (g *Gateway) waitedInPause(op *Op) bool {
	return op.afterPause || g.pauses.since(op) || g.pauses.count != 0 && g.justResumed()
}
