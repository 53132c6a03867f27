package gateway

import (
	"cmp"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write that its client has given up must not undo that client's next. Versions see to that among blind
// writes, but a decision takes its place when it runs. So each copy may have a deadline, Op.Due:
//
//  1. Past it, no gateway begins the copy, no replica logs it, and no batch runs it.
//  2. A client that gives up joins a later time to its token; see token.Unanswered.
//  3. No write with that token begins before that time, and each then lies above it.
//
// The home's clock judges both 1 and 3 for a decision, since a batch waits for its calls' tokens. So skew
// costs only a wait or a refusal.

// MaxUntil is the longest that a copy's deadline may lie after its ID's time, which is as long as the ID is good.
const MaxUntil = 60 * stamp.Second

var errAfterUnanswered = fmt.Errorf("%w an earlier write of this session got no answer, and may still land; nothing was written", ErrTryAgain)

// followUnanswered comes first of all, so that every copy of a write gets the same version. A read
// does not wait, and neither does a fill, which loses to every write that it has not seen.
func (g *Gateway) followUnanswered(op *Op) {
	waits := op.is(writes) && !op.is(ticketed) || op.Kind == Stamp || op.Kind == Pin
	if !waits || op.Token.Unanswered.Count == 0 {
		return
	}
	if until := op.Token.PassUnanswered(); !g.isBeyondDeadlines(until) {
		op.notBefore = until
	}
	op.Beats = max(op.Beats, op.Token.Now)
}

// isBeyondDeadlines reports whether no honest client can have given a time. Admit then judges it, as it does any token's.
func (g *Gateway) isBeyondDeadlines(t stamp.Time) bool { return t > g.env.Now+MaxUntil+farFuture }

// isOverdue reports whether the deadline of a write's copy has passed.
func (g *Gateway) isOverdue(op *Op) bool { return op.Due != 0 && g.env.Now > op.Due }

// refusalOfOverdue is for such a copy. Its client's clock may be slow, so it is told the time if nothing was sent.
func (g *Gateway) refusalOfOverdue(op *Op) error {
	if op.MayHaveWritten() {
		return errUnacked
	}
	return cmp.Or(g.checkAge("ID", op.ID.Time), g.badID("write's deadline has passed"))
}
