package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// HomeVerb says what a HomeChange does.
type HomeVerb string

// The changes of homes.
const (
	// SetHome has Region write and decide the keys of Prefix. The empty prefix is the cluster's default.
	SetHome HomeVerb = "set"
	// FreeKeys lets every region write the keys of Prefix, which then take no decisions.
	FreeKeys HomeVerb = "free"
	// RemoveHome leaves the keys of Prefix to the next shorter rule.
	RemoveHome HomeVerb = "remove"
	// VacateRegion gives all that Region decides to other regions.
	VacateRegion HomeVerb = "vacate"
	// HaltForImport records ImportedAt.
	HaltForImport HomeVerb = "halt"
	// ResumeHomes records Accepted and GivenUp, and vacates the regions that are given up.
	ResumeHomes HomeVerb = "accept"
)

// HomeChange is an operator's request. Making it twice does no more than once.
type HomeChange struct {
	Do     HomeVerb     `json:"do"`
	Prefix string       `json:"prefix,omitempty"`
	Region stamp.Region `json:"region,omitempty"`

	Accepted   stamp.Time   `json:"accepted,omitempty"`
	GivenUp    stamp.Vector `json:"given_up,omitzero"`
	ImportedAt stamp.Time   `json:"imported_at,omitempty"`
}

// ProposeHomes returns a table that proposes a change in the cluster m, or s itself if
// the change has already been made or proposed.
func (s *Scopes) ProposeHomes(change HomeChange, m *Map) (*Scopes, error) {
	if err := s.checkHomeable(change.Prefix); err != nil {
		return nil, err
	}
	base := s.LatestHomes()
	homes := new(*base)
	homes.Epoch, homes.List = base.Epoch+1, slices.Clone(base.List)
	switch err := homes.apply(change, s.Of([]byte(change.Prefix)), m); {
	case err != nil:
		return nil, err
	case slices.Equal(homes.List, base.List) && homes.Accepted == base.Accepted && homes.GivenUp == base.GivenUp && homes.ImportedAt == base.ImportedAt:
		return s, nil
	case s.Changing():
		return nil, errors.New(m.DescribeChange())
	}
	homes.fence(base, new(s.Current().Homes))
	homes.tidy(m)
	next := s.next()
	next.NextHomes = homes
	return next, nil
}

// CommitHomes puts the proposed homes into effect. Two replicas of each group must have s on their disks.
func (s *Scopes) CommitHomes() *Scopes {
	next := s.advanced()
	next.Homes, next.NextHomes = *s.NextHomes, nil
	return next
}

// apply changes a draft. The set holds the keys of the change's prefix.
func (h *Homes) apply(change HomeChange, set RegionSet, m *Map) error {
	if change.Region >= stamp.MaxRegions {
		return fmt.Errorf("there is no region %d", change.Region)
	}
	switch change.Do {
	case SetHome:
		return h.set(set, change.Prefix, change.Region, m)
	case FreeKeys:
		return h.choose(set, change.Prefix, Free, h.Of(set, change.Prefix, m).Region, m)
	case RemoveHome:
		return h.remove(set, change.Prefix, m)
	case VacateRegion:
		return h.vacate(change.Region, m)
	case HaltForImport:
		h.ImportedAt = max(h.ImportedAt, change.ImportedAt)
		return nil
	case ResumeHomes:
		return h.resume(change, m)
	}
	return fmt.Errorf("this release cannot %q a home; use the waypoint that the nodes run", change.Do)
}

func (h *Homes) set(set RegionSet, prefix string, to stamp.Region, m *Map) error {
	if !m.Regions[to].TakesClients() {
		return errors.New("that region is being retired")
	}
	if !set.Has(to) {
		return fmt.Errorf("keys that begin with %q are kept only in %s, so their home must be there", prefix, m.Names(set))
	}
	return h.choose(set, prefix, Homed, to, m)
}

func (h *Homes) choose(set RegionSet, prefix string, mode Mode, to stamp.Region, m *Map) error {
	if chosen := h.chosen(); prefix != "" && chosen.index(set, prefix) < 0 {
		if err := checkNewPrefix(prefix); err != nil {
			return err
		}
		if len(slices.DeleteFunc(chosen.List, func(rule Home) bool { return rule.Prefix == "" })) >= MaxHomes {
			return fmt.Errorf("a cluster can have homes for %d prefixes", MaxHomes)
		}
	}
	h.move(set, prefix, mode, to, m)
	return nil
}

// move gives a prefix a rule of its own. It inherits the waits of the rule that it had.
func (h *Homes) move(set RegionSet, prefix string, mode Mode, to stamp.Region, m *Map) {
	rule := h.Of(set, prefix, m)
	rule.Prefix, rule.Mode, rule.Follows = prefix, mode, false
	rule.handTo(to, h.Epoch)
	h.put(rule)
	h.follow(m)
}

func (rule *Home) handTo(to stamp.Region, epoch uint64) {
	if rule.Region != to {
		rule.Since[rule.Region], rule.Region = epoch, to
	}
}

// remove has a rule follow the next shorter one.
func (h *Homes) remove(set RegionSet, prefix string, m *Map) error {
	if err := CheckPrefix(prefix); err != nil {
		return err
	}
	if i := h.index(set, prefix); i >= 0 {
		h.List[i].Follows = true
		h.follow(m)
	}
	return nil
}

// follow gives each rule that follows another the region and mode of that one.
func (h *Homes) follow(m *Map) {
	chosen := h.chosen()
	for i := range h.List {
		if rule := &h.List[i]; rule.Follows {
			leader := chosen.Of(rule.Set, rule.Prefix, m)
			rule.Mode = leader.Mode
			rule.handTo(leader.Region, h.Epoch)
		}
	}
}

// tidy drops the followers that add nothing to the next shorter rule. Beyond maxFollowers, that rule takes
// on the waits of the oldest. Their releases have long been made, unless a region was lost first.
func (h *Homes) tidy(m *Map) {
	surplus := len(h.List) - len(h.chosen().List) - maxFollowers
	for _, rule := range slices.Clone(h.List) {
		if !rule.Follows {
			continue
		}
		i := h.index(rule.Set, rule.Prefix)
		rule, heir := h.List[i], h.Of(rule.Set, rule.Prefix[:len(rule.Prefix)-1], m)
		if rule.Waits != heir.Waits && (surplus <= 0 || h.mayHalt(&rule.Waits, m)) {
			continue
		}
		h.List, surplus = slices.Delete(h.List, i, i+1), surplus-1
		if rule.Waits != heir.Waits {
			heir.FirstID = max(heir.FirstID, rule.FirstID, rule.Halt.At)
			heir.Fence, heir.Moved = max(heir.Fence, rule.Fence), heir.Moved || rule.Moved
			for r, epoch := range rule.Since {
				heir.Since[r] = max(heir.Since[r], epoch)
			}
			h.put(heir)
		}
	}
}

// mayHalt reports whether the table shows that some waits may last until an operator ends them.
func (h *Homes) mayHalt(waits *Waits, m *Map) bool {
	for r, epoch := range waits.Since {
		if epoch != 0 && h.Unreleasing(stamp.Region(r), m) && m.Regions[r].Gone() {
			return true
		}
	}
	return h.Awaits(waits.Halt.At)
}

func (h *Homes) vacate(r stamp.Region, m *Map) error {
	for _, rule := range h.Rules(m) {
		if rule.Region != r || rule.Follows {
			continue
		}
		heir, ok := h.heir(rule.Set, r, m)
		if ok {
			h.move(rule.Set, rule.Prefix, rule.Mode, heir, m)
		} else if slices.Contains(m.Scopes.InUse(), rule.Set) {
			return fmt.Errorf("no other open region can decide %s", m.DescribeHome(rule))
		}
	}
	return nil
}

// heir chooses a region to decide in r's place. It prefers the home of the set's other keys.
func (h *Homes) heir(set RegionSet, r stamp.Region, m *Map) (stamp.Region, bool) {
	for _, heir := range slices.AppendSeq([]stamp.Region{h.Of(set, "", m).Region}, m.LiveIn(set)) {
		if heir != r && m.Regions[heir].TakesClients() {
			return heir, true
		}
	}
	return 0, false
}

func (h *Homes) resume(word HomeChange, m *Map) error {
	h.Accepted = max(h.Accepted, word.Accepted)
	for r, at := range word.GivenUp {
		if at == 0 || m.Regions[r] == nil || !m.Regions[r].Retired {
			continue
		}
		h.GivenUp[r] = cmp.Or(h.GivenUp[r], at)
		if err := h.vacate(stamp.Region(r), m); err != nil {
			return err
		}
	}
	return nil
}

func (h *Homes) index(set RegionSet, prefix string) int {
	return slices.IndexFunc(h.List, func(rule Home) bool { return rule.Set == set && rule.Prefix == prefix })
}

func (h *Homes) put(rule Home) {
	if i := h.index(rule.Set, rule.Prefix); i >= 0 {
		h.List[i] = rule
	} else {
		h.List = append(h.List, rule)
	}
}
