package sim

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A forger sends well-formed tokens that no node gave it, and writes the keys that
// honest clients use. It may be refused. They are owed all that they are without it.

const (
	// One run in forgerOdds has a forger.
	forgerOdds = 5
	// maxForgedLead is a little more than any node takes.
	maxForgedLead = 320 * ms
	allRegions    = 1<<stamp.MaxRegions - 1
)

// startForger leaves out the runs that lose data, where a forged past may be LOST.
func (w *world) startForger() {
	if w.result.Seed%forgerOdds != 0 || w.scenario == Disaster || w.retires {
		return
	}
	for range 30 {
		w.after(w.between(0, w.length), func() {
			if m := pick(w.dice, w.machines...); w.mayWrite() && m.running() && m.clock() != 0 {
				t := w.forgeToken(m)
				w.send(w.forgedCall(m, &t, pick(w.dice, gateway.Set, gateway.Set, gateway.Get), w.IntN(len(w.keys))), 0)
			}
		})
	}
}

// forgeToken draws every field, with most times near those that m judges them by.
func (w *world) forgeToken(m *machine) token.Token {
	status := m.node.Status()
	someTime := func(r int) stamp.Time {
		near := pick(w.dice, status.Now, max(status.Cut[r], status.Now-10*second))
		return min(near+pick(w.dice, -1, stamp.Time(1))*w.spread(1, maxForgedLead), status.Now+maxForgedLead)
	}
	someRegion := func() int { return w.IntN(pick(w.dice, len(w.regions), len(w.regions), stamp.MaxRegions)) }
	t := token.Token{
		Cluster: m.view.Cluster, Era: pick(w.dice, 0, token.MixedEras, someTime(0)), Now: someTime(m.region),
		Visited: pick(w.dice, 0, uint8(1)<<m.region, uint8(w.Uint32())),
	}
	for range w.IntN(3) {
		r := someRegion()
		t.Cut[r] = someTime(r)
	}
	for range pick(w.dice, 0, 0, 1, token.MaxRecent) {
		r := someRegion()
		t.Wrote(token.Write{Safe: someTime(r), Tag: token.TagOf(w.Uint64()), Region: stamp.Region(r), Replica: uint8(w.IntN(4))})
	}
	t.Now = max(t.Now, t.Cut.Max())
	return t
}

// forgedCall returns a call with a forged token. Its past is empty, since it has seen
// nothing, but its write may be hidden like that of a session from any region.
func (w *world) forgedCall(m *machine, t *token.Token, kind gateway.Kind, key int) *call {
	w.count("forged tokens")
	w.highest = max(w.highest, t.Now)
	s := session{token: t.String(), visited: allRegions, began: w.now}
	s.past.Regions = allRegions
	c := &call{m: m, keys: []int{key}, session: s}
	if kind != gateway.Get {
		c = w.issue(gateway.Op{Kind: kind}, key, m, s, nil)
	}
	c.repeat = true // and so may be refused
	return c
}
