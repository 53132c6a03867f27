package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A loss hides by version, and a write with an old ID has an old version. A region that a cut
// keeps from hearing of the loss would acknowledge such writes, and lose them at the healing.
//
// So a founder that is about to hide first has every other region bar those IDs. Two replicas of
// each group are enough: one of them takes part in every commit, and its Sync carries the bar.
// A bar is never lifted. It stops mattering after Tuning.Grace, when no such ID is taken anyway.

// raiseBar promises to acknowledge no write that was made before t.
func (s *acks) raiseBar(t stamp.Time) {
	if t <= s.bar {
		return
	}
	s.bar, s.gate.Bar, s.gate.Unsaved = t, t, true
	s.dropWriters(func(e *mvcc.Entry) bool { return mvcc.Predates(&e.Record, t) })
	s.journal.saveMeta()
}

// dropWriters sends elsewhere the writers of some entries that have yet to commit.
func (s *acks) dropWriters(drops func(*mvcc.Entry) bool) {
	s.writers = slices.DeleteFunc(s.writers, func(w writer) bool {
		dropped := drops(s.own().after(w.seq - 1)[0].Entry())
		if dropped {
			s.refuse(w.node, w.id, wire.Undecided)
		}
		return dropped
	})
}

// barInForce returns the bar, or zero once it has stopped mattering.
func (s *holdings) barInForce() stamp.Time {
	if s.bar < s.closed-2*s.env.Tuning.Grace {
		return 0
	}
	return s.bar
}

// awaitsBar reports whether some other region may still acknowledge a write from before t.
func (s *refounding) awaitsBar(t stamp.Time) bool {
	if t > s.wantedBar {
		s.wantedBar = t + probeEvery // t creeps as the clock is steered
	}
	for r := range s.remotes {
		group, barring := s.env.Map.Group(r, s.shard), 0
		for _, replica := range group {
			if slices.ContainsFunc(s.inquiry.answers, func(a answer) bool {
				return (a.node == replica.Holder.Node || a.node == replica.Next.Node && a.Complete) && a.Bar >= t
			}) {
				barring++
			}
		}
		if barring < topology.Replicas-1 && group != (topology.Group{}) {
			s.verdict = AwaitsNodes
			return true
		}
	}
	return false
}
