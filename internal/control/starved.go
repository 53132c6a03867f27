package control

import (
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// How replicas leave a node whose machine gives it too little processor time.
//
// Each node judges itself. The leader then takes the replicas of one such node at a time, and only
// while the rest of the region is well. See journal/decisions/membership/leaving-a-starved-node.md.

// hunger follows how much a node stands still. The Agent's lock guards it.
type hunger struct {
	// stalled and worked are the node's totals as of sampledAt.
	sampledAt       time.Time
	stalled, worked time.Duration
	// since is when it began to stall, or zero, and starvedAt when it had last done so for long.
	since, starvedAt time.Time
}

// note takes the node's totals. It reports whether the node stalls now, and whether it has lately done so for a whole span.
//
// One that stalls for less time than it works may only be busy. Its hot shard would stall the next node too.
func (h *hunger) note(now time.Time, stalled, worked, span time.Duration) (stalling, starved bool) {
	if passed := now.Sub(h.sampledAt); passed >= hungerSample {
		switch stood := stalled - h.stalled; {
		case h.sampledAt.IsZero(), stood < passed/starvedShare, stood < worked-h.worked:
			h.since = time.Time{}
		case h.since.IsZero():
			h.since = now // one pause, however long, is one sample
		case now.Sub(h.since) >= span:
			h.starvedAt = now
		}
		h.sampledAt, h.stalled, h.worked = now, stalled, worked
	}
	return !h.since.IsZero(), !h.starvedAt.IsZero() && now.Sub(h.starvedAt)/starvedRests < span
}

// listStarved brings a draft's list up to date.
func (s *State) listStarved(v view) {
	s.Starved = slices.DeleteFunc(slices.Clone(s.Starved), func(id topology.NodeID) bool {
		i := slices.IndexFunc(s.Nodes, func(n topology.Node) bool { return n.ID == id })
		return i < 0 || v.present.has(s.Nodes[i].Name) && !v.present[s.Nodes[i].Name].Starved
	})
	if s.lacksHolder(v) || s.Founding || s.Target.Remaining(s.Groups) > 0 {
		return
	}
	var next topology.NodeID
	short := 0
	for _, n := range s.Planned(v.present) {
		if n.Stalling || n.Starved {
			short++
		}
		if next == 0 && n.Stalling && !n.Starved && v.present[n.Name].Starved {
			next = n.ID
		}
	}
	if next != 0 && short*mostStarved <= len(s.Nodes) {
		s.Starved = append(s.Starved, next)
	}
}

// lacksHolder reports whether a node that has replicas is silent.
func (s *State) lacksHolder(v view) bool {
	load := plan.TargetOf(s.Groups).Load()
	return slices.ContainsFunc(s.Nodes, func(n topology.Node) bool { return load[n.ID] > 0 && !v.present.has(n.Name) })
}
