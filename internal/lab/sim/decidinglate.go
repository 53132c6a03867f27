package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The blind writes of a mixed key that must leave its later decisions alone.

// deleteMixed makes a plain delete, in whichever region the caller is. Soon afterwards a new session in the key's home tries to create it.
func (c *caller) deleteMixed(k *mixedKey) {
	w := c.w
	e, number := &errand{op: gateway.Op{Plain: true}}, len(k.Calls)
	c.beginBlind(k, e)
	judge := e.judge
	e.judge = func(op *gateway.Op) {
		judge(op)
		k.notes[number].loggedBy = w.moment().Clock
		w.after(w.spread(ms, 20*ms), func() { w.createMixed(k) })
	}
	c.finish(k, e)
}

func (w *world) createMixed(k *mixedKey) {
	m := pick(w.dice, w.regions[min(int(w.homeOf(k.name)), len(w.regions)-1)]...)
	if w.healed || !m.running() || len(k.Calls) >= mixedCalls {
		return
	}
	c, words := &caller{w: w, at: m}, []string{"SET", k.newValue(), "NX"}
	e := &errand{what: fmt.Sprint("call ", len(k.Calls), words), op: gateway.Op{Kind: gateway.Decide, Keys: [][]byte{k.name}, Value: keycmd.Command(words...), Plain: true}}
	call := k.begin(c, oracle.Decided, true, words...)
	for i, del := range k.notes {
		if del.loggedBy != 0 && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.running() && m.clock() <= del.loggedBy }) {
			call.Outlasts |= 1 << i
		}
	}
	e.judge = func(op *gateway.Op) { w.noteReply(e, call, op.Results[0].Value) }
	w.sendErrand(e, m, 0, func(*gateway.Op) {})
}

// orderDeletes tells the oracle that no delete erases a value which a later decision has created.
func (w *world) orderDeletes(k *mixedKey) {
	for i, del := range k.notes {
		for _, call := range k.Calls {
			if !w.mends(k) {
				call.Outlasts = 0
			} else if del.loggedBy != 0 && del.loggedBy+w.tuning.Heartbeat < call.Since && call.Way == oracle.Decided {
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
	if k.notes[number].region != elsewhere {
		k.notes[number].region = 0 // where it will be delivered
	}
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
