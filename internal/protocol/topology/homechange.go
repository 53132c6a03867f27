package topology

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// HomeVerb says what a HomeChange does.
type HomeVerb string

// The changes of homes.
const (
	// SetHome has Region decide the keys of Prefix. The empty prefix is the cluster's default.
	SetHome HomeVerb = "set"
	// RemoveHome leaves the keys of Prefix to the next shorter rule.
	RemoveHome HomeVerb = "remove"
	// VacateRegion gives all that Region decides to other regions.
	VacateRegion HomeVerb = "vacate"
	// ResumeHomes records Resumed, and vacates the retired regions that it names.
	ResumeHomes HomeVerb = "resume"
)

// HomeChange is an operator's request. Making it twice does no more than once.
type HomeChange struct {
	Do      HomeVerb     `json:"do"`
	Prefix  string       `json:"prefix,omitempty"`
	Region  stamp.Region `json:"region,omitempty"`
	Resumed stamp.Vector `json:"resumed,omitzero"`
}

// ProposeHomes returns a table that proposes a change in the cluster m, or s itself if
// the change has already been made or proposed.
func (s *Scopes) ProposeHomes(change HomeChange, m *Map) (*Scopes, error) {
	base := s.LatestHomes()
	homes := &Homes{Epoch: base.Epoch + 1, List: slices.Clone(base.List), Resumed: base.Resumed}
	switch err := homes.apply(change, s.Of([]byte(change.Prefix)), m); {
	case err != nil:
		return nil, err
	case slices.Equal(homes.List, base.List) && homes.Resumed == base.Resumed:
		return s, nil
	case s.Changing():
		return nil, errors.New(m.DescribeChange())
	}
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
	case RemoveHome:
		return h.remove(set, change.Prefix, m)
	case VacateRegion:
		return h.vacate(change.Region, m)
	case ResumeHomes:
		return h.resume(change.Resumed, m)
	}
	return fmt.Errorf("this release cannot %q a home", change.Do)
}

func (h *Homes) set(set RegionSet, prefix string, to stamp.Region, m *Map) error {
	if !m.Regions[to].TakesClients() {
		return errors.New("that region is being retired")
	}
	if !set.Has(to) {
		return fmt.Errorf("keys that begin with %q are kept only in %s, so their home must be there", prefix, m.Names(set))
	}
	if prefix != "" && h.index(set, prefix) < 0 {
		if err := CheckPrefix(prefix); err != nil {
			return err
		}
		if len(slices.DeleteFunc(slices.Clone(h.List), func(rule Home) bool { return rule.Prefix == "" })) >= MaxHomes {
			return fmt.Errorf("a cluster can have homes for %d prefixes", MaxHomes)
		}
	}
	h.move(set, prefix, to, m)
	return nil
}

// move gives a prefix a rule of its own. It inherits the waits of the rule that it had.
func (h *Homes) move(set RegionSet, prefix string, to stamp.Region, m *Map) {
	rule := h.Of(set, prefix, m)
	if rule.Region != to {
		rule.Since[rule.Region] = h.Epoch
	}
	rule.Prefix, rule.Region = prefix, to
	h.put(rule)
}

// remove hands a rule's waits to the one that takes its keys.
func (h *Homes) remove(set RegionSet, prefix string, m *Map) error {
	if err := CheckPrefix(prefix); err != nil {
		return err
	}
	i := h.index(set, prefix)
	if i < 0 {
		return nil
	}
	removed := h.List[i]
	h.List = slices.Delete(h.List, i, i+1)
	heir := h.Of(set, prefix, m)
	if removed.Region != heir.Region {
		removed.Since[removed.Region] = h.Epoch
	}
	for r, epoch := range removed.Since {
		heir.Since[r] = max(heir.Since[r], epoch)
	}
	h.put(heir)
	return nil
}

func (h *Homes) vacate(r stamp.Region, m *Map) error {
	for _, rule := range h.Rules(m) {
		if rule.Region != r {
			continue
		}
		heir, ok := h.heir(rule.Set, r, m)
		if ok {
			h.move(rule.Set, rule.Prefix, heir, m)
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

func (h *Homes) resume(upTo stamp.Vector, m *Map) error {
	for r, region := range m.Regions {
		h.Resumed[r] = max(h.Resumed[r], upTo[r])
		if region != nil && region.Retired && h.Resumed[r] != 0 {
			if err := h.vacate(stamp.Region(r), m); err != nil {
				return err
			}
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
