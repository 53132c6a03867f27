package topology

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A key is either homed or free. Every write of a homed key is logged in its home, where its decisions
// see it. A free key is written in any region, and takes no decision. So no write crosses a decision
// on its way between regions.
//
// Replicas enforce both, so a node with an old table can only be refused. Whatever a change forbids, it
// forbids once it is proposed, and what it allows, only once it is in effect. Two replicas of every
// group have the proposal on their disks by then. A move is the exception, since it must not stop keys
// if its command is interrupted: there the new home waits for the old one's release.
//
// A home that has been given keys decides none until it has what other regions wrote before; see Waits.Fence.

// Mode says how the keys of a rule are written. It is stored, so new ones go last.
type Mode uint8

const (
	// Homed keys are written and decided only in the rule's Region.
	Homed Mode = iota
	// Free keys take no decision. Region is where they last could, and it still changes the TTLs of the values that decisions left.
	Free
	// Undeclared keys are homed if only Region holds them, and otherwise free.
	Undeclared
	// Modes is their number.
	Modes
)

// HasHomes reports whether the table has any rule. If not, every region that holds a key may write it.
func (s *Scopes) HasHomes() bool { return s != nil && (len(s.Homes.List) > 0 || s.NextHomes != nil) }

// WrittenIn returns the only region that may write a key, if a rule says so. None does of a reserved key, such as a pin's.
func (s *Scopes) WrittenIn(key []byte) (r stamp.Region, homed bool) {
	if !s.HasHomes() || keyspace.Reserved(key) {
		return 0, false
	}
	set := s.Of(key)
	rule := ruleFor(&s.Homes, set, key)
	if !rule.declared() && s.NextHomes != nil {
		rule = ruleFor(s.NextHomes, set, key)
	}
	if !rule.declared() {
		return 0, false
	}
	return rule.Region, true
}

// Moved returns a key's rule if another home has had the key, and otherwise nil.
func (s *Scopes) Moved(key []byte) *Home {
	if rule := ruleFor(&s.Homes, s.Of(key), key); rule.declared() && rule.Moved {
		return rule
	}
	return nil
}

// IsHomed reports whether a key takes decisions in the cluster m.
func (s *Scopes) IsHomed(key []byte, m *Map) bool {
	rule := s.HomeOf(key, m)
	if !m.Homed(rule) || !s.MovingHomes() {
		return m.Homed(rule)
	}
	next := ruleFor(s.NextHomes, rule.Set, key)
	return next == nil || next.Mode == rule.Mode || m.Homed(*next)
}

// Homed reports whether the keys of a rule are.
func (m *Map) Homed(rule Home) bool {
	if rule.Mode != Undeclared {
		return rule.Mode == Homed
	}
	for r := range m.LiveIn(rule.Set) {
		if r != rule.Region {
			return false
		}
	}
	return true
}

func (rule *Home) declared() bool { return rule != nil && rule.Mode == Homed }

// ruleFor returns the listed rule for a key that a set holds, or nil. A message has none.
func ruleFor[Key string | []byte](h *Homes, set RegionSet, key Key) (best *Home) {
	if keyspace.IsMessage(key) {
		return nil
	}
	for i := range h.List {
		rule := &h.List[i]
		n := len(rule.Prefix)
		if rule.Set == set && n <= len(key) && (best == nil || n > len(best.Prefix)) && string(key[:n]) == rule.Prefix {
			best = rule
		}
	}
	return best
}

// fence gives a Fence to each rule of a draft whose keys other regions may have written. Base is what
// the draft builds on, which may only have been proposed.
func (h *Homes) fence(base, inEffect *Homes) {
	for i := range h.List {
		rule := &h.List[i]
		if was := ruleFor(base, rule.Set, rule.Prefix); rule.declared() && (!was.declared() || was.Region != rule.Region) {
			rule.Fence, rule.Moved = h.Epoch, was.declared() || ruleFor(inEffect, rule.Set, rule.Prefix).declared()
		}
	}
}

// FenceFor returns the latest Fence of the keys that region r decides in each shard of a set.
func (h *Homes) FenceFor(set RegionSet, r stamp.Region) (epoch uint64) {
	for i := range h.List {
		if rule := &h.List[i]; rule.declared() && rule.Set == set && rule.Region == r {
			epoch = max(epoch, rule.Fence)
		}
	}
	return epoch
}

// SuggestPrefix returns the start of a key that a rule for it and its kin might have: up to its first colon, or all that can be typed.
func SuggestPrefix(key []byte) string {
	key = key[:min(len(key), MaxPrefixBytes)]
	if i := slices.IndexFunc(key, func(b byte) bool { return b <= ' ' || b > '~' || slices.Contains([]byte(`*"$\!`+"`"), b) }); i >= 0 {
		key = key[:i]
	}
	if i := slices.Index(key[min(len(key), 1):], ':'); i >= 0 {
		key = key[:i+2]
	}
	return string(key)
}

// HomeName returns the name of a rule's home, or "free".
func (m *Map) HomeName(rule Home) string {
	if !m.Homed(rule) {
		return "free"
	}
	return m.Regions[rule.Region].Name
}
