package topology

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MaxHomes bounds the rules that operators give to prefixes, and maxFollowers those that only keep
// Waits. Every decided key is compared with each.
const (
	MaxHomes     = 256
	maxFollowers = 64
)

// Home is a rule that says which region writes and decides the keys that begin with Prefix, among
// those that Set holds. The rule with the longest prefix applies.
type Home struct {
	Set    RegionSet    `json:"set,omitempty"`
	Prefix string       `json:"prefix"`
	Region stamp.Region `json:"region"`
	Mode   Mode         `json:"mode,omitempty"`
	// Follows says that no operator has chosen Region and Mode, which are those of the next shorter rule.
	// The rule is there to keep its Waits from that one's other keys.
	Follows bool `json:"follows,omitempty"`
	Waits
}

// Waits is what the past of some keys asks of whichever region decides them.
type Waits struct {
	// Since has the Epoch at which each region last gave up any of these keys, or zero.
	// Their home decides none of them until each of the others has released that epoch.
	Since [stamp.MaxRegions]uint64 `json:"since,omitzero"`
	// Halt is a loss in the shards of a former scope. Those may have lost the receipts of the calls up to FirstID.
	Halt    Halt       `json:"halt,omitzero"`
	FirstID stamp.Time `json:"first_id,omitempty"`
	// Fence is the Epoch at which other regions last ceased to write these keys. Their home decides none of them until
	// it has polled every region under that table, and holds what the poll found. Moved says that they had another
	// home then, which may still be deciding. So this one takes no write either, until it has the releases.
	Fence uint64 `json:"fence,omitempty"`
	Moved bool   `json:"moved,omitempty"`
}

// Homes says where keys are written and decided. It is immutable once shared, and in its
// zero value every key is Undeclared, with the first region that holds it.
//
// A change is first proposed, and takes effect once two replicas of every group have the
// proposal on their disks. No proposal is withdrawn: the next one builds on it.
//
// Invariant: of any two Homes that have taken effect, one descends from the other, even
// if a Raft group was lost between them. So Since names every earlier home of a key.
type Homes struct {
	// Epoch rises with each change.
	Epoch uint64 `json:"epoch"`
	List  []Home `json:"list,omitempty"`
	// Accepted is the operator's word on every loss up to that time. GivenUp has, for each retired
	// region, when the operator gave up whatever it had not released.
	Accepted stamp.Time   `json:"accepted,omitempty"`
	GivenUp  stamp.Vector `json:"given_up,omitzero"`
	// ImportedAt is when the last restore from an export began. It counts as a loss in every home.
	ImportedAt stamp.Time `json:"imported_at,omitempty"`
	// Resumed stood for both of those in 2ca5181a, and no longer changes.
	Resumed stamp.Vector `json:"resumed,omitzero"`
}

// HomeOf returns the rule for a key in the cluster m.
func (s *Scopes) HomeOf(key []byte, m *Map) Home {
	if s == nil {
		return m.firstHome(Everywhere)
	}
	set := s.Of(key)
	if rule := ruleFor(&s.Homes, set, key); rule != nil {
		return *rule
	}
	return m.firstHome(set)
}

// Of returns the rule for a key that a set holds.
func (h *Homes) Of(set RegionSet, key string, m *Map) Home {
	if rule := ruleFor(h, set, key); rule != nil {
		return *rule
	}
	return m.firstHome(set)
}

// chosen returns the rules that do not follow another.
func (h *Homes) chosen() *Homes {
	return &Homes{List: slices.DeleteFunc(slices.Clone(h.List), func(rule Home) bool { return rule.Follows })}
}

// firstHome is the rule for keys that have no other. A region that has wound down never
// decided those, since it would have been given a rule first. One that is gone may have.
func (m *Map) firstHome(set RegionSet) Home {
	for r, region := range m.Regions {
		if set.Has(stamp.Region(r)) && (region == nil || !region.WoundDown) {
			return Home{Set: set, Region: stamp.Region(r), Mode: Undeclared}
		}
	}
	return Home{Set: set, Mode: Undeclared}
}

// Owed returns the epoch that region r must release in each shard of a set.
func (h *Homes) Owed(set RegionSet, r stamp.Region) (epoch uint64) {
	for i := range h.List {
		if h.List[i].Set == set {
			epoch = max(epoch, h.List[i].Since[r])
		}
	}
	return epoch
}

// Rules returns all rules of the sets that have a live region, with one for each set's other keys.
func (h *Homes) Rules(m *Map) []Home {
	rules := slices.Clone(h.List)
	for _, set := range append([]RegionSet{Everywhere}, m.Scopes.Current().Sets...) {
		if rule := h.Of(set, "", m); !slices.Contains(rules, rule) {
			rules = append(rules, rule)
		}
	}
	return slices.DeleteFunc(rules, func(rule Home) bool { return m.Abandoned(rule.Set) })
}

// Names reports whether region r is the home of any keys that another region could decide.
func (h *Homes) Names(r stamp.Region, m *Map) bool {
	return slices.ContainsFunc(h.Rules(m), func(rule Home) bool { return rule.Region == r && m.OpenBeside(rule.Set, r) })
}

// Decides reports whether region r is such a home, or is proposed as one.
func (m *Map) Decides(r stamp.Region) bool {
	table := m.Scopes.Current()
	return table.Homes.Names(r, m) || table.LatestHomes().Names(r, m)
}

// LatestHomes returns the proposed homes, or those in effect if there is no proposal.
func (s *Scopes) LatestHomes() *Homes {
	switch {
	case s == nil:
		return new(Homes)
	case s.NextHomes != nil:
		return s.NextHomes
	}
	return &s.Homes
}

// MovingHomes reports whether a change of homes has been proposed, and is not yet in effect.
func (s *Scopes) MovingHomes() bool { return s != nil && s.NextHomes != nil }

// Applies reports whether any key goes by a rule. A set keeps its default when its last scope is removed.
func (s *Scopes) Applies(rule Home) bool {
	if rule.Prefix == "" {
		return slices.Contains(s.InUse(), rule.Set)
	}
	return s.Of([]byte(rule.Prefix)) == rule.Set
}

// UnfinishedHomes tells an operator of a change of homes that is proposed.
const UnfinishedHomes = "a change of homes is not yet in effect; if its command was interrupted, run it again"

// DescribeHome names the keys of a rule, for people.
func (m *Map) DescribeHome(rule Home) string {
	switch {
	case rule.Prefix != "":
		return fmt.Sprintf("keys that begin with %q", rule.Prefix)
	case rule.Set != Everywhere:
		return "other keys kept only in " + m.Names(rule.Set)
	}
	return "all other keys"
}
