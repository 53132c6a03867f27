package sim

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Calls with deadlines, and callers who give them up; see gateway/givenup.go.

// setsDeadline picks the calls that get one. A run that allows no refusal has none.
func (w *world) setsDeadline(share int) bool {
	return !w.gentle() && w.scenario != Outage && w.percent(share)
}

// giveUpAppend sends copies of an append that arrive on either side of their deadline, and goes on at once with another.
func (c *caller) giveUpAppend(ledger int) {
	w := c.w
	number, tag := w.ledgers.Issue(ledger, c.lengths)
	now, lease := w.now+w.offset, w.spread(2*ms, 60*ms)
	e := &errand{what: "append that is given up " + tag, judge: func(*gateway.Op) { w.count("decisions made after they were given up") }}
	asked := c.appending(ledger, tag)
	e.op = gateway.Op{
		Kind: asked.Kind, Keys: asked.Keys, Value: asked.Value, AnyKey: asked.AnyKey,
		Token: c.token, ID: stamp.Version{Time: now, Rand: w.Uint64()}, Due: now + lease,
	}
	for range 2 {
		w.sendErrand(e, pick(w.dice, w.machines...), w.between(0, 2*lease), func(*gateway.Op) {})
	}
	w.count("decisions given up")
	w.highest = max(w.highest, e.op.Due)
	c.token.Unanswered = c.token.Unanswered.Then(e.op.Due)
	w.ledgers.GiveUp(number, c.appendTo(ledger))
}

// judgeDue takes a copy that has succeeded, and its node's clock as it came.
func (w *world) judgeDue(e *errand, op *gateway.Op, clock stamp.Time) {
	if op.Due != 0 && clock > op.Due {
		w.failf("past its deadline: %s of %s came %v late", e.what, op.Keys, (clock - op.Due).Duration())
	}
}
