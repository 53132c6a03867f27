package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// A mob makes keys hot, which a few clients never would. It repeats a client's read at the same
// node, for other sessions of that region. Its answers are judged like any, and then dropped.

// mobOdds is the percentage of reads that have one.
const mobOdds = 8

func (w *world) mayMob(read *call) {
	if !w.percent(mobOdds) {
		return
	}
	m := read.m
	m.gathersUntil = w.now + 200 // or most reads would leave before the next came
	for range 2 + w.IntN(4) {
		other := &call{m: m, keys: slices.Clone(read.keys), session: newSession(), op: gateway.Op{Plain: read.op.Plain, Each: read.op.Each}}
		if c := pick(w.dice, w.users...); c.answeredBy != nil && c.answeredBy.region == m.region {
			other.session = c.answered
		}
		w.send(other, pick(w.dice, w.between(0, 100), w.between(0, 100), w.between(0, 3*w.lan)))
	}
}
