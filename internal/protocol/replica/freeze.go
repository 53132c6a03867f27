package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An export reads every page at one view, so the horizon must stay below that view until it has ended.
// Later writes then wait unsettled, as they do for a slow disk.
//
// No answer rests on a freeze: a replica whose horizon has passed a view refuses to read at it. So a freeze is
// kept only in memory, and is given up once those writes would take room or time from the clients.

const (
	// freezeFor outlasts a renewal that meets a silent node.
	freezeFor  = 5 * stamp.Second
	maxFreezes = 16
	// maxFrozenEntries bounds the work for a page of a listing, which looks at every unsettled entry.
	maxFrozenEntries = 1 << 18
	// maxFrozenWalk bounds the work for a read of a key whose TTL keeps changing.
	maxFrozenWalk = 2048
)

type freeze struct {
	name stamp.Vector
	// horizon is the one that was next when the freeze began.
	horizon stamp.Vector
	until   stamp.Time
}

// freeze begins or renews one.
func (s *upkeep) freeze(name *stamp.Vector) {
	until := s.env.Mono + freezeFor
	if i := slices.IndexFunc(s.freezes, func(f freeze) bool { return f.name == *name }); i >= 0 {
		s.freezes[i].until = until
	} else if len(s.freezes) < maxFreezes {
		s.freezes = append(s.freezes, freeze{name: *name, horizon: s.floors[1], until: until})
		s.frozen = true
	}
}

// nextHorizon returns the older floor, or as much of it as the freezes allow.
func (s *upkeep) nextHorizon() *stamp.Vector {
	if len(s.freezes) == 0 {
		return &s.floors[1]
	}
	_, entries, _ := s.store.Sizes()
	costly := entries > maxFrozenEntries || !s.withinBudget() || s.store.LongestWalk() > maxFrozenWalk
	// Neither a delete nor an expiry frees anything meanwhile.
	costly = costly || s.env.Full && (entries > 0 || s.store.MayHaveExpired(s.env.Now))
	s.freezes = slices.DeleteFunc(s.freezes, func(f freeze) bool { return costly || f.until < s.env.Mono })
	next := s.floors[1]
	if s.frozen = len(s.freezes) > 0; s.frozen {
		next.Limit(&s.freezes[0].horizon)
	}
	return &next
}
