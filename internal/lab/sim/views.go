package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// joinViews reads a snapshot as the Go client does: in parts, from different
// nodes. If the parts say that they fit, they are judged as one read. Otherwise
// whole is sent as it is.
func (w *world) joinViews(whole *call) {
	half := len(whole.keys) / 2
	var parts []*call
	answered := 0
	for _, keys := range [][]int{whole.keys[:half], whole.keys[half:]} {
		part := &call{m: pick(w.dice, w.regions[whole.m.region]...), keys: keys, session: whole.session, op: gateway.Op{Kind: gateway.View}}
		part.then = func(*call) {
			answered++
			if answered < len(parts) {
				return
			}
			if fit(parts) {
				w.judgeJoined(whole, parts[0], parts[1])
			} else {
				w.send(whole, 0)
			}
		}
		parts = append(parts, part)
		w.send(part, w.spread(10, pick(w.dice, 200, 20*ms)))
	}
}

// fit reports whether the parts were all answered, and are one snapshot.
func fit(parts []*call) bool {
	var views token.Views
	for _, part := range parts {
		if part.op.Err != nil {
			return false
		}
		until := part.op.Until()
		if part.localRead != nil {
			until = part.localRead.Until
		}
		views.Add(&part.op.Token, &until)
	}
	return views.Agree()
}

func (w *world) judgeJoined(whole, a, b *call) {
	w.count("views joined")
	w.logf("op%d and op%d are joined", a.number, b.number)
	s := &whole.session
	*s = a.session
	s.merge(&b.session)
	whole.number, whole.got = b.number, slices.Concat(a.got, b.got)
	whole.op.Results = slices.Concat(a.op.Results, b.op.Results)
	w.check(whole, oracle.Set{})
	if whole.then != nil {
		whole.then(whole)
	}
}

// sendRead sends a read, sometimes in parts if it has several keys.
func (w *world) sendRead(c *call, delay stamp.Time) {
	if len(c.keys) > 1 && !c.op.Plain && !c.op.Each && w.percent(40) {
		w.joinViews(c)
	} else {
		w.send(c, delay)
	}
}
