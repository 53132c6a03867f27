package sim

import "github.com/waypoint-cache/waypoint/internal/protocol/topology"

// sealWithin is how long after a region is retired its last writes may stay hidden.
const sealWithin = 10*second + 100*ms

// stopLastRegion ends the region's nodes for good.
func (w *world) stopLastRegion() {
	for _, m := range w.regions[len(w.regions)-1] {
		m.keptDown = true
		m.stop(pick(w.dice, ms, 300*ms))
	}
}

// loseRegion kills the last region, which an operator retires a little later.
func (w *world) loseRegion() {
	if w.healed {
		return
	}
	w.strike("region lost")
	w.lostRegion = 1 << (len(w.regions) - 1)
	w.stopLastRegion()
	w.undoAfter(w.faultSpan(), w.retire)
}

// retire takes the last region out of the map.
func (w *world) retire() {
	w.strike("region retired")
	w.stopLastRegion()
	w.edit(len(w.regions)-1, func(region *topology.Region) { region.Retired = true })
	w.retired = true
}

// awaitSeal waits until a retired region's last writes have spread, if there is
// one, and leaves it out of the checks that follow.
func (w *world) awaitSeal() bool {
	if !w.retired {
		return false
	}
	w.runFor(sealWithin)
	last := len(w.regions) - 1
	w.machines, w.regions, w.sealedAt = w.machines[:w.regions[last][0].index], w.regions[:last], w.now
	// Nodes that start again must know of the seal at once.
	if w.percent(50) {
		w.runFor(second)
		for _, m := range pick(w.dice, w.machines, []*machine{pick(w.dice, w.machines...)}) {
			m.stop(20 * ms)
			w.after(w.spread(ms, 100*ms), m.start)
		}
		w.awaitReady()
	}
	for _, wr := range w.writes {
		if wr.visited&w.lostRegion != 0 && !w.ackedOutside(last, wr) {
			w.atRisk.Add(wr.number)
		}
	}
	return true
}

func (w *world) ackedOutside(region int, wr *write) bool {
	for r := range w.acked {
		if r != region && w.acked[r].Has(wr.number) {
			return true
		}
	}
	return false
}
