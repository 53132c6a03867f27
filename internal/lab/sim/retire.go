package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// sealWithin is how long sound survivors may take to end a retired region's history.
const sealWithin = 5 * second

// operatorLooksEvery is the longest that a shard waits for its loss to be accepted.
const operatorLooksEvery = 500 * ms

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
	last := len(w.regions) - 1
	w.lostRegion = 1 << last
	span := w.faultSpan()
	if w.diesAlone() && len(w.regions) == maxRegions && w.percent(70) {
		w.loseUnevenly()
		return
	}
	if w.percent(50) {
		// It serves on unheard, so that sessions bring its last writes' times along.
		others := w.machines[:w.regions[last][0].index]
		w.cutPipes(stamp.Never/2, pipesBetween(w.regions[last], others)...)
		w.undoAfter(span, w.retire)
		return
	}
	w.stopLastRegion()
	w.undoAfter(span, w.retire)
}

// loseRegionInAnOutage has the last region die while a group of the first is down. That
// group is back for a while before the run heals, so that clients meet its wait.
func (w *world) loseRegionInAnOutage() {
	down := w.regions[0][topology.Replicas:]
	w.strike("long outage of a group", down)
	for _, m := range down {
		m.keptDown = true
		m.stop(20 * ms)
	}
	w.undoAfter(longOutage-2*second, func() {
		w.strike("region lost")
		w.lostRegion = 1 << (len(w.regions) - 1)
		w.stopLastRegion()
		w.undoAfter(w.faultSpan(), w.retire)
		for _, m := range down {
			m.keptDown = false
			w.restartAfter(m, w.faultSpan())
		}
	})
}

// loseUnevenly has one survivor hear the last region for longer than the other, and then lose
// touch with that one too, in whole or in part.
func (w *world) loseUnevenly() {
	r, lost := w.IntN(2), w.regions[2]
	longer, other := w.regions[r], w.regions[1-r]
	w.cutPipes(stamp.Never/2, pipesBetween(lost, other)...)
	w.undoAfter(w.between(0, 300*ms), func() {
		if !w.healed {
			w.stopLastRegion()
			w.separate("survivors cut", pick(w.dice, longer, longer[:1]), other, w.length)
		}
	})
	w.undoAfter(w.length, w.retire)
}

// retire takes the last region out of the map.
func (w *world) retire() {
	w.strike("region retired")
	w.stopLastRegion()
	w.edit(len(w.regions)-1, func(region *topology.Region) { region.Retired, region.WoundDown = true, region.Closed })
	w.retired = true
	w.tendRetirement()
}

// tendRetirement is an operator who looks at the status now and then, and accepts a loss that it shows.
func (w *world) tendRetirement() {
	if w.control.away || !slices.ContainsFunc(w.machines, (*machine).awaitsAcceptance) {
		w.after(operatorLooksEvery, w.tendRetirement)
		return
	}
	w.count("losses accepted after a retirement")
	for _, m := range w.machines {
		w.acceptShardsOf(m)
	}
	for r, region := range w.control.current.Regions {
		if region != nil && region.Retired && !region.LossAccepted {
			w.edit(r, func(region *topology.Region) { region.LossAccepted = true })
		}
	}
}

// acceptShardsOf notes those that wait, or that may yet turn out to lack the retired region's last writes.
func (w *world) acceptShardsOf(m *machine) {
	if m.node == nil {
		return
	}
	for _, s := range m.node.Status().Replicas {
		if s.Holds[len(w.nodes)-1] != stamp.Never {
			w.accepted |= 1 << (int(s.Shard) % w.shards)
		}
	}
}

func (m *machine) awaitsAcceptance() bool {
	return m.running() && slices.ContainsFunc(m.node.Status().Replicas, func(s node.ReplicaStatus) bool { return s.UnacceptedLosses != 0 })
}

// retireCleanly is the operator's command for a region that runs. Its clients read
// there for as long as they can, and none of them may get LOST afterwards.
func (w *world) retireCleanly() {
	last := len(w.regions) - 1
	w.awaitSpread(w.now + convergeWithin)
	for _, c := range w.users {
		read := &call{m: pick(w.dice, w.regions[last]...), keys: w.Perm(len(w.keys)), session: c.session}
		w.finalCall(read)
		c.session = read.session
	}
	w.edit(last, func(region *topology.Region) { region.Closed = true })
	w.runUntil(w.now+recoverWithin, func() bool {
		return !slices.ContainsFunc(w.regions[last], func(m *machine) bool { return !m.node.Status().Closed })
	})
	w.runFor(second)
	w.awaitSpread(w.now + convergeWithin)
	w.retire()
}

// awaitSeal waits until the history of a retired region has ended, if there is one,
// and leaves that region out of the checks that follow.
func (w *world) awaitSeal() bool {
	if !w.retired {
		return false
	}
	last := len(w.regions) - 1
	survivors := w.machines[:w.regions[last][0].index]
	w.expectSealed(survivors, func(m *machine) bool { return m.awaitsSeal() && !m.awaitsRoom() })
	w.sealAwaitsRoom = slices.ContainsFunc(survivors, (*machine).awaitsSeal)
	w.runFor(second) // clients' retries may yet choose a node of the retired region
	if w.diesAlone() || w.gone && w.doomed|w.accepted == 0 {
		w.expectNothingGivenUp(survivors)
	}
	w.sealedAt = max(len(w.writes), 1)
	for _, wr := range w.writes {
		if w.mayBeCutShort(wr.visited) && !w.outlives(wr) || w.mayLoseScope(wr.Key) {
			w.atRisk.Add(wr.number)
		}
	}
	w.machines, w.regions = survivors, w.regions[:last]
	// Nodes that start again must come back to the same final time.
	if w.percent(50) {
		for _, m := range pick(w.dice, w.machines, []*machine{pick(w.dice, w.machines...)}) {
			m.stop(20 * ms)
			w.after(w.spread(ms, 100*ms), m.start)
		}
		w.awaitReady()
	}
	return true
}

// outlives reports whether a write was acknowledged by a region that stays, which then had all its past.
func (w *world) outlives(wr *write) bool {
	return !w.tuning.Has(nodeview.OverlookCuts) && slices.ContainsFunc(w.acked[:len(w.regions)-1], func(acked oracle.Set) bool { return acked.Has(wr.number) })
}

// diesAlone reports whether the loss of a region is the run's only fault, but for cuts of its own links,
// and of the survivors' once it is lost.
func (p *plan) diesAlone() bool { return p.gone && p.clients%4 == 3 }

// cutFromLastRegion parts a machine's region from the one that is to be lost.
func (w *world) cutFromLastRegion(m *machine) {
	if last := len(w.regions) - 1; m.region != last && m.region%2 == w.shards%2 {
		w.separate("regions cut", w.regions[m.region], w.regions[last], w.faultSpan())
	}
}

func (w *world) expectNothingGivenUp(survivors []*machine) {
	for _, m := range survivors {
		for _, s := range m.node.Status().Replicas {
			if len(s.Losses) > 0 {
				w.failf("needless loss: %v has given up values of shard %d", m, s.Shard)
			}
		}
	}
}

func (w *world) expectSealed(survivors []*machine, late func(*machine) bool) {
	if !w.runUntil(w.now+sealWithin, func() bool { return !slices.ContainsFunc(survivors, late) }) {
		w.failf("not sealed: some node has no final time, or keeps writes unsettled, after %v", sealWithin.Duration())
	}
}

// awaitsRoom reports whether a node has the final time, and values on disk that do not
// fit. Whether all its writes settle is then checked once the fillers have gone.
func (m *machine) awaitsRoom() bool {
	status := m.node.Status()
	return status.Sealed != 0 && status.Full && status.SpilledBytes > 0
}

func (m *machine) awaitsSeal() bool {
	status := m.node.Status()
	return status.Sealed == 0 || slices.ContainsFunc(status.Replicas, func(s node.ReplicaStatus) bool { return s.Unsettled > 0 })
}

// mayBeCutShort reports whether a session that has used these regions may be past a
// lost region's final time. One that never went there never is.
func (w *world) mayBeCutShort(visited uint8) bool { return visited&w.lostRegion != 0 }
