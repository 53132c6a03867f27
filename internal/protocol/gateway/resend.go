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

// resends has the writes that the node has asked for again, by ID. The newer half comes first.
type resends [2]map[stamp.Version]asked

// asked says when that was, by the monotonic clock, and on which connection.
type asked struct {
	at stamp.Time
	on *Line
}

func (r *resends) find(id stamp.Version) (a asked, found bool) {
	if a, found = r[0][id]; !found {
		a, found = r[1][id]
	}
	return a, found
}

// askAgain returns the refusal of a write with an ID that would undo a later one.
func (g *Gateway) askAgain(op *Op) error {
	r := &g.resends
	if _, found := r.find(op.ID); found {
		return ErrResend
	}
	if r[0] == nil || len(r[0]) == maxAsked {
		r[0], r[1] = map[stamp.Version]asked{}, r[0]
	}
	r[0][op.ID] = asked{g.env.Mono, op.Line}
	return ErrResend
}

// resentAt returns when a write came, if that was in answer to askAgain, and otherwise zero. One that
// waited in a pause, or that came on another connection just then, may only be a second delayed copy.
func (g *Gateway) resentAt(op *Op) stamp.Time {
	a, found := g.resends.find(op.ID)
	if found && a.on != op.Line {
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
