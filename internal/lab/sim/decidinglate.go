package sim

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The blind writes of a mixed key that must leave its later decisions alone.

// deleteMixed makes a plain delete, in whichever region the caller is.
func (c *caller) deleteMixed(k *mixedKey) {
	e, number := &errand{op: gateway.Op{Plain: true}}, len(k.Calls)
	c.beginBlind(k, e)
	judge := e.judge
	e.judge = func(op *gateway.Op) {
		judge(op)
		k.notes[number].loggedBy = c.w.moment().Clock + c.w.tuning.Heartbeat
	}
	c.finish(k, e)
}

// orderDeletes tells the oracle that no delete erases a value which a later decision has created.
func (w *world) orderDeletes(k *mixedKey) {
	for i, del := range k.notes {
		for _, call := range k.Calls {
			if del.loggedBy != 0 && del.loggedBy < call.Since && call.Way == oracle.Decided && w.mends(k) {
				call.Outlasts |= 1 << i
			}
		}
	}
}

// delayMixed has a caller give up on a write, whose one copy reaches the key's home long afterwards.
func (c *caller) delayMixed(k *mixedKey) {
	w, number := c.w, len(k.Calls)
	defer c.rest()
	if k.delaying { // one that is made takes the dates of the results that it replaces
		return
	}
	k.delaying = true
	e := &errand{what: "delayed write", op: gateway.Op{Token: c.token, ID: stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}}}
	w.highest = max(w.highest, e.op.ID.Time)
	c.beginBlind(k, e)
	made := max(e.op.ID.Time, c.token.Now) + 2
	w.after(w.between(nodeview.ReadWait, 2*nodeview.ReadWait), func() {
		m := pick(w.dice, w.regions[0]...)
		late := m.running() && m.clock() > made+nodeview.ReadWait+2*w.tuning.Heartbeat
		for _, call := range k.Calls {
			if late && call.Certain && call.Since > made && !w.homesMoved() && w.doomed == 0 {
				w.count("decisions after a delayed write")
				call.Outdates |= 1 << number
			}
		}
		w.sendErrand(e, m, 0, func(op *gateway.Op) { k.delaying = op.Err != nil && !errors.Is(op.Err, gateway.ErrResend) })
	})
}
