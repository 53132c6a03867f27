package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// checkCommit asserts what must hold of a write as its coordinator commits it.
func (s *group) checkCommit(logged mvcc.Raw) {
	if !invariants.Enabled {
		return
	}
	e := logged.Entry()
	// A read at the watermark has been told that no such write will come.
	if e.Safe <= s.watermark[s.home] {
		invariants.Broken("shard %d commits a write at %d, under its watermark %d", s.shard, e.Safe, s.watermark[s.home])
	}
	// A write sorts after all that it depends on, so no watermark passes it before them.
	if e.Safe <= e.Deps.Max() {
		invariants.Broken("shard %d commits a write at %d, which depends on %v", s.shard, e.Safe, e.Deps)
	}
}

// checkAcknowledged asserts what must hold of the own entries that a peer is the first to
// acknowledge, with stamps no later than late. The peer had promised to store nothing more
// at or below the time that it had last reported closed.
func (s *group) checkAcknowledged(p *peer, late stamp.Time) {
	own := s.own()
	if !invariants.Enabled || p.acked <= own.firm || p.last.held[s.id.Replica] > own.firm {
		return
	}
	if safe := max(own.after(own.firm)[0].From(), late); safe <= p.last.closed {
		invariants.Broken("shard %d commits a write at %d, and its peer had closed %d", s.shard, safe, p.last.closed)
	}
}

// checkAnswered asserts that a write which is acknowledged is on all three replicas, or on two and
// this one's disk. It goes by the positions that syncs have covered, where release goes by their numbers.
func (s *acks) checkAnswered(a *heldAck) {
	if !invariants.Enabled {
		return
	}
	onTwo, onThree, onDisk := a.seq <= s.own().firm, a.seq <= s.neighbours.heldByAll(), a.seq <= s.exposure.synced[s.id.Replica]
	if !onTwo || !onDisk && (!onThree || s.env.Syncs.Always) {
		invariants.Broken("shard %d acknowledges a write that is on two replicas: %t, on three: %t, on its disk: %t", s.shard, onTwo, onThree, onDisk)
	}
}

// checkAdmitted asserts that reads are shown only committed entries.
func (s *intake) checkAdmitted(from, safe stamp.Time) {
	if invariants.Enabled && safe < max(from, 1) {
		invariants.Broken("shard %d admits an entry of %d, which is safe at %d", s.shard, from, safe)
	}
}

// checkShipped asserts that a stream vouches for no more than the replica holds, and that
// only secure writes leave their region.
func (s *streams) checkShipped(sub *subscription, m *wire.Append) {
	if !invariants.Enabled {
		return
	}
	if m.Watermark > s.watermark[m.Origin] {
		invariants.Broken("shard %d vouches for %d, past its watermark %d", s.shard, m.Watermark, s.watermark[m.Origin])
	}
	for j, run := range &m.Runs {
		if m.Origin == s.home && sub.node.Region() != s.home && run.Last > max(run.Prev, s.exposure.secureThrough(j)) {
			invariants.Broken("shard %d sends log %d abroad up to %d, which is not secure", s.shard, j, run.Last)
		}
	}
}

// checkView asserts that a read can be answered rightly at a view.
func (s *holdings) checkView(view *mvcc.View) {
	// Versions under the horizon have replaced those that a lower view should show.
	if invariants.Enabled && !view.At.Covers(&s.store.Horizon) {
		invariants.Broken("shard %d reads at %v, under its horizon %v", s.shard, view.At, s.store.Horizon)
	}
}

// checkUpkeep asserts what must hold between one step of upkeep and the next.
func (s *upkeep) checkUpkeep() {
	if !invariants.Enabled {
		return
	}
	// Only the end of a retired region's history takes the horizon back.
	s.env.Clamp(&s.checkedHorizon)
	if !s.store.Horizon.Covers(&s.checkedHorizon) {
		invariants.Broken("the horizon of shard %d fell from %v to %v", s.shard, s.checkedHorizon, s.store.Horizon)
	}
	s.checkedHorizon = s.store.Horizon
	for r := range stamp.Region(stamp.MaxRegions) {
		for j := range s.origins[r].logs {
			if log := &s.origins[r].logs[j]; log.firm > log.last {
				invariants.Broken("log %d/%d of shard %d is committed to %d, and ends at %d", r, j, s.shard, log.firm, log.last)
			}
		}
	}
}
