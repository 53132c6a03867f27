package topology

import (
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Handover is what the shards that a prefix leaves know of its decisions. It has no values
// or receipts by then, but a hold may have been lost.
type Handover struct {
	// Halts has, by the prefix of their rule, the losses that keep some of its keys from being decided.
	Halts map[string]Halt `json:"halts,omitempty"`
	// Now is the time of the report.
	Now stamp.Time `json:"now,omitempty"`
}

// Merge adds what another replica knows.
func (h *Handover) Merge(more Handover) {
	h.Now = max(h.Now, more.Now)
	for prefix, halt := range more.Halts {
		h.Note(prefix, halt)
	}
}

// Note adds a loss, unless it is zero.
func (h *Handover) Note(prefix string, halt Halt) {
	if halt.At <= h.Halts[prefix].At {
		return
	}
	if h.Halts == nil {
		h.Halts = map[string]Halt{}
	}
	h.Halts[prefix] = halt
}

// Under returns the rules of a set that keys with a prefix go by. The first is that of the prefix itself.
func (h *Homes) Under(set RegionSet, prefix string, m *Map) []Home {
	rules := []Home{h.Of(set, prefix, m)}
	for _, rule := range h.List {
		if rule.Set == set && rule.Prefix != prefix && strings.HasPrefix(rule.Prefix, prefix) {
			rules = append(rules, rule)
		}
	}
	return rules
}

// rescoped returns the homes once a prefix has left one set for another. It keeps the homes that an operator
// has chosen for it, if the new set has them, and its homed keys stay homed. No release is awaited, since every replica has the fence.
func (h *Homes) rescoped(from RegionSet, to Scope, left Handover, m *Map) Homes {
	next := *h
	next.List = slices.DeleteFunc(slices.Clone(h.List), func(rule Home) bool { return strings.HasPrefix(rule.Prefix, to.Prefix) })
	kept := len(next.List)
	for i, rule := range h.Under(from, to.Prefix, m) {
		chosen := !rule.Follows
		if i == 0 { // the default of one set is not that of another
			chosen = h.chosen().Of(from, to.Prefix, m).Prefix != ""
		}
		next.List = append(next.List, Home{
			Set: to.Regions, Prefix: max(rule.Prefix, to.Prefix), Region: rule.Region, Mode: rule.Mode, Waits: h.waitsAfter(&rule, left, m),
			Follows: !chosen || !to.Regions.Has(rule.Region) || !m.Live(rule.Region),
		})
	}
	moved := next.List[kept:]
	slices.SortStableFunc(moved, func(a, b Home) int { return len(a.Prefix) - len(b.Prefix) })
	for i := range moved {
		rule := &moved[i]
		leader := next.chosen().Of(rule.Set, rule.Prefix, m)
		if rule.Region = leader.Region; rule.Mode != Undeclared && (rule.Mode == Homed) != m.Homed(leader) {
			rule.Follows = false
		} else {
			rule.Mode = leader.Mode
		}
	}
	next.tidy(m)
	return next
}

// waitsAfter returns what the keys of a rule wait for in the shards of another set.
func (h *Homes) waitsAfter(rule *Home, left Handover, m *Map) Waits {
	waits := Waits{FirstID: max(rule.FirstID, h.AcceptedThrough(), slices.Max(h.GivenUp[:]))}
	halt, halted := left.Halts[rule.Prefix]
	switch {
	case halted:
	case h.Awaits(rule.Halt.At):
		halt = rule.Halt
	case h.Unreleasing(rule.Region, m): // no replica may be left to say so
		halt.Region = rule.Region
	default:
		return waits
	}
	waits.Halt = Halt{At: max(halt.At, left.Now, h.AcceptedThrough()+1), Region: halt.Region}
	return waits
}
