package node

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A far call may give its session a time that the scope's other regions have yet to report.
// If a cut or a death came first, the floor here would stay short of it, and the session could
// write no key. So the answer waits for the floor. If the region falls silent instead, the call
// is refused, which leaves the session as it was, and its retry goes to another of the scope's.

// farAnswer is an Op that has succeeded, and has given up its slot.
type farAnswer struct {
	op *Op
	// due is when it is answered whatever the floor is.
	due stamp.Time
}

// holdsAnswer reports whether it has kept an Op that has succeeded, to deliver it later.
func (n *forwarding) holdsAnswer(op *Op) bool {
	if _, awaits := n.answerAwaits(op); !awaits {
		return false
	}
	n.far.answers = append(n.far.answers, farAnswer{op, min(n.env.Mono+replica.MaxHold, op.since+FarLimit)})
	return true
}

// answerAwaits returns a region that has answered an Op with a time beyond its held floor.
// A floor that is further behind than an answer may wait does not count.
func (n *forwarding) answerAwaits(op *Op) (r stamp.Region, awaits bool) {
	past, floor := op.Token.Past(), n.env.Floor()
	for r := range past {
		if op.answeredIn&n.env.Hold.Regions&(1<<r) == 0 || max(past[r], n.env.Cut[r]) > floor[r]+replica.MaxHold {
			past[r] = 0
		}
	}
	return n.env.Awaits(&past, n.horizon)
}

func (n *forwarding) releaseAnswers() {
	n.far.answers = slices.DeleteFunc(n.far.answers, func(a farAnswer) bool {
		switch r, awaits := n.answerAwaits(a.op); {
		case awaits && n.unheard&(1<<r) != 0:
			n.withdrawAnswer(a.op, r)
		case awaits && n.env.Mono < a.due:
			return false
		}
		n.deliver(a.op)
		return true
	})
}

// withdrawAnswer refuses an Op after all, as if its far parts had got no answer.
func (n *core) withdrawAnswer(op *Op, silent stamp.Region) {
	n.env.Counters.Refusals++
	for i := range op.parts {
		op.parts[i].done = !op.parts[i].isFar()
	}
	op.Err = fmt.Errorf("%w region %s, which keeps the key, fell silent as it answered", ErrTryAgain, n.regionName(silent))
	if op.MayHaveWritten() {
		op.Err = fmt.Errorf("%w; the write may have taken effect, so send it again with the same token and ID", op.Err)
	}
}
