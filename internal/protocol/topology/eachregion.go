package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A scope that is in Each region has other keys in each. A node takes it for a scope of its own region
// alone, which is also the home of such keys. So they never cross, and nothing else knows the difference.
// Every region that the cluster may come to have is given its shards at once.

// In returns the table as the nodes of region r use it. Without that, such a scope seems to be Everywhere.
func (s *Scopes) In(r stamp.Region) *Scopes {
	if s == nil || s.own == 1<<r || !s.Change.Each && !slices.ContainsFunc(s.List, func(o Scope) bool { return o.Each }) {
		return s
	}
	bound := *s
	bound.own = 1 << r
	return &bound
}

// Shared reverses In.
func (s *Scopes) Shared() *Scopes {
	if s.own == Everywhere {
		return s
	}
	shared := *s
	shared.own = Everywhere
	return &shared
}

// In is that for a map's table.
func (m *Map) In(r stamp.Region) *Map {
	table := m.Scopes.In(r)
	if table == m.Scopes {
		return m
	}
	bound := *m
	bound.Scopes = table
	return &bound
}

// SetOf returns the regions that hold the keys of a scope.
func (s *Scopes) SetOf(scope *Scope) RegionSet {
	if scope.Each {
		return s.own
	}
	return scope.Regions
}

// InEachRegion reports whether each region has a key of its own by that name.
func (s *Scopes) InEachRegion(key []byte) bool {
	return s != nil && slices.ContainsFunc(s.List, func(o Scope) bool { return o.Each && o.Covers(key) })
}

// sets returns those whose shards a scope needs.
func (s *Scope) sets() (sets []RegionSet) {
	for r := 0; s.Each && r < stamp.MaxRegions; r++ {
		sets = append(sets, 1<<r)
	}
	if s.Regions != Everywhere {
		sets = append(sets, s.Regions)
	}
	return sets
}

// checkHomeable refuses a rule for keys that each region decides.
func (s *Scopes) checkHomeable(prefix string) error {
	for _, scope := range s.Current().List {
		if scope.Each && scope.Covers([]byte(prefix)) {
			return fmt.Errorf("each region has its own keys that begin with %q; to end that, run `waypoint home remove %q`", scope.Prefix, scope.Prefix)
		}
	}
	return nil
}

// homesAfter returns the homes once the change has been made.
func (s *Scopes) homesAfter(left Handover, m *Map) Homes {
	old := s.Scope(s.Change.Prefix)
	from, live := old.Regions, slices.Collect(m.LiveIn(Everywhere))
	if old.Each { // the regions' rules are alike
		from = 1 << live[0]
	}
	if !s.Change.Each {
		return s.Homes.rescoped(from, s.Change, left, m)
	}
	under := func(rule Home) bool { return strings.HasPrefix(rule.Prefix, s.Change.Prefix) }
	next := s.Homes
	next.List = slices.DeleteFunc(slices.Clone(next.List), under)
	var waits Waits
	for _, rule := range s.Homes.Under(from, s.Change.Prefix, m) {
		more := s.Homes.waitsAfter(&rule, left, m)
		if waits.FirstID = max(waits.FirstID, more.FirstID); more.Halt.At > waits.Halt.At {
			waits.Halt = more.Halt
		}
	}
	for _, r := range live {
		next.List = append(next.List, Home{Set: 1 << r, Prefix: s.Change.Prefix, Region: r, Mode: Undeclared, Follows: true, Waits: waits})
	}
	next.tidy(m)
	return next
}
