package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Scope is a prefix of keys, and the regions that hold them.
type Scope struct {
	Prefix  string    `json:"prefix"`
	Regions RegionSet `json:"regions"`
	// Each says that each region has keys of its own, in place of Regions; see eachregion.go.
	Each bool `json:"each,omitempty"`
}

// Covers reports whether a key, or the channel of a message's, has the prefix.
func (s *Scope) Covers(key []byte) bool {
	key = keyspace.Subject(key)
	return len(key) >= len(s.Prefix) && string(key[:len(s.Prefix)]) == s.Prefix
}

// Scopes says which regions hold which keys. It is immutable once shared, and nil in a
// cluster that has never had a scope or a rule for homes.
//
// Keys do not move. A prefix changes its regions only while it has none, one prefix at a
// time, and each step follows once every replica of the cluster has found none:
//
//  1. Propose. Calls go on as before, so a prefix that is in use comes to no harm.
//  2. Fence. Calls on the prefix are refused, by entry servers and by replicas, and the
//     new regions' groups are founded. Replicas look for keys again.
//  3. Commit.
//
// Invariant: no replica takes a key for its old regions once another takes it for the new.
// Each has the fence on its disk by then, and a link carries the table before all else. So
// a replica that starts from nothing hears of the fence before it hears from its group.
type Scopes struct {
	Version ScopesVersion `json:"version"`
	// List has prefixes of which none begins another.
	List []Scope `json:"list,omitempty"`
	// Sets are those that have shards. A set keeps them for good, for any later scope.
	// Founding are those of them that have yet to be given a key.
	Sets     []RegionSet `json:"sets,omitempty"`
	Founding []RegionSet `json:"founding,omitempty"`
	// Change, unless zero, is under way. Its Regions are Everywhere to remove a scope.
	Change Scope `json:"change,omitzero"`
	Fenced bool  `json:"fenced,omitempty"`
	// Losses are those of shards that prefixes have left.
	Losses []LeftLoss `json:"losses,omitempty"`

	// Homes says where keys are decided. NextHomes, if set, is proposed in its place.
	Homes     Homes  `json:"homes,omitzero"`
	NextHomes *Homes `json:"next_homes,omitempty"`

	// own is the region of the node that uses the table, if that matters; see In.
	own RegionSet
}

// ScopesVersion orders tables. Step rises with each change, and Term tells those of a Raft group
// from one that an earlier Raft group made and lost.
type ScopesVersion struct {
	Step uint64 `json:"step"`
	Term uint64 `json:"term"`
}

// stride has a multiple for each Advance, which takes the word of every replica. Proposals
// and withdrawals take nobody's, so no run of those may outrank a table that has advanced.
const stride = 1_000_000

// The limits of a table. Every key is compared with every prefix, and every set gives the
// nodes of its regions as many replicas again.
const (
	MaxScopes      = 64
	MaxSets        = 16
	MaxPrefixBytes = 128
)

// Current returns the table, or an empty one for nil.
func (s *Scopes) Current() Scopes {
	if s == nil {
		return Scopes{}
	}
	return *s
}

// Newer reports whether s replaces old.
func (s *Scopes) Newer(old *Scopes) bool { return s.Current().Version.After(old.Current().Version) }

// After reports whether v is of a newer table than old.
func (v ScopesVersion) After(old ScopesVersion) bool {
	return cmp.Or(cmp.Compare(v.Step, old.Step), cmp.Compare(v.Term, old.Term)) > 0
}

// Of returns the regions that hold a key.
func (s *Scopes) Of(key []byte) RegionSet {
	for i := 0; s != nil && i < len(s.List); i++ {
		if s.List[i].Covers(key) {
			return s.SetOf(&s.List[i])
		}
	}
	return Everywhere
}

// Scope returns the one that has just this prefix, or else one that is Everywhere.
func (s *Scopes) Scope(prefix string) Scope {
	for _, scope := range s.Current().List {
		if scope.Prefix == prefix {
			return scope
		}
	}
	return Scope{Prefix: prefix}
}

// Regions returns those of that scope.
func (s *Scopes) Regions(prefix string) RegionSet { return s.SetOf(new(s.Scope(prefix))) }

// LeavesOut reports whether a key is, or is about to be, kept from region r.
func (s *Scopes) LeavesOut(r stamp.Region, key []byte) bool {
	return s != nil && (!s.Of(key).Has(r) || s.Fences(key) && !s.Change.Regions.Has(r))
}

// Fences reports whether calls on a key are refused for now.
func (s *Scopes) Fences(key []byte) bool { return s != nil && s.Fenced && s.Change.Covers(key) }

// WritesAsUsual reports whether no scope bears on a write of a key to a shard of these regions.
func (s *Scopes) WritesAsUsual(key []byte, regions RegionSet) bool {
	return s == nil || s.Of(key) == regions && !s.Fences(key) && len(s.Losses) == 0
}

// Changing reports whether a change is under way.
func (s *Scopes) Changing() bool { return s != nil && s.Change != Scope{} }

// Founds reports whether the groups of a set may start from nothing.
func (s *Scopes) Founds(set RegionSet) bool { return s != nil && slices.Contains(s.Founding, set) }

// InUse returns the sets that may have keys, in order, beginning with Everywhere.
func (s *Scopes) InUse() []RegionSet {
	sets := []RegionSet{Everywhere}
	for _, scope := range s.Current().List {
		sets = append(sets, s.SetOf(&scope))
	}
	slices.Sort(sets)
	return slices.Compact(sets)
}

// Founded returns the sets whose groups have begun, beginning with Everywhere.
func (s *Scopes) Founded() []RegionSet {
	return slices.DeleteFunc(append([]RegionSet{Everywhere}, s.Current().Sets...), s.Founds)
}

// CheckPrefix says why a scope cannot have a prefix.
func CheckPrefix(prefix string) error {
	if prefix == "" || len(prefix) > MaxPrefixBytes || !utf8.ValidString(prefix) || strings.ContainsFunc(prefix, unicode.IsControl) {
		return fmt.Errorf("a prefix is 1 to %d bytes of text, with no control characters", MaxPrefixBytes)
	}
	return nil
}

// checkNewPrefix also refuses what looks like a pattern. Earlier releases took those, so one that is in use may be changed.
func checkNewPrefix(prefix string) error {
	if before, _, starred := strings.Cut(prefix, "*"); starred {
		return fmt.Errorf("%q looks like a pattern; give the start of the keys with no star, as in %q", prefix, before)
	}
	return CheckPrefix(prefix)
}

// Propose begins a change in the cluster m.
func (s *Scopes) Propose(change Scope, m *Map) (*Scopes, error) {
	if err := checkNewPrefix(change.Prefix); err != nil && s.Scope(change.Prefix) == (Scope{Prefix: change.Prefix}) {
		return nil, err
	}
	next := s.next()
	overlap := slices.IndexFunc(next.List, func(o Scope) bool {
		return strings.HasPrefix(o.Prefix, change.Prefix) || strings.HasPrefix(change.Prefix, o.Prefix)
	})
	fresh := len(s.newSets(&change))
	switch {
	case s.Changing():
		return nil, errors.New(m.DescribeChange())
	case !m.Open(change.Regions):
		return nil, errors.New("one of those regions is being retired")
	case overlap >= 0 && next.List[overlap].Prefix != change.Prefix:
		return nil, fmt.Errorf("%q overlaps the scope %q", change.Prefix, next.List[overlap].Prefix)
	case overlap < 0 && len(next.List) == MaxScopes:
		return nil, fmt.Errorf("a cluster can have %d scopes", MaxScopes)
	case fresh > 0 && (len(next.Sets) >= MaxSets || (len(next.Sets)+fresh+1)*m.Shards > maxShardsAtOnce):
		return nil, fmt.Errorf("the scopes of this cluster can name %d different lists of regions in its life, and have", len(next.Sets))
	case slices.ContainsFunc(change.sets(), func(set RegionSet) bool { return !m.Numbers(set) }):
		return nil, fmt.Errorf("a cluster of %d shards cannot give these regions shards of their own", m.Shards)
	}
	next.Change = change
	return next, nil
}

// newSets returns those that a scope needs, and that have no shards yet.
func (s *Scopes) newSets(scope *Scope) []RegionSet {
	return slices.DeleteFunc(scope.sets(), func(set RegionSet) bool { return slices.Contains(s.Current().Sets, set) })
}

// DescribeChange tells an operator how to end the change that is under way.
func (m *Map) DescribeChange() string {
	table := m.Scopes.Current()
	command := func(scope Scope) string {
		switch {
		case scope.Each:
			return fmt.Sprintf("waypoint home set %q --each-region", scope.Prefix)
		case scope.Regions == Everywhere:
			return fmt.Sprintf("waypoint scope remove %q", scope.Prefix)
		}
		return fmt.Sprintf("waypoint scope add %q %s", scope.Prefix, m.Names(scope.Regions))
	}
	text := fmt.Sprintf("the scope of %q is being changed", table.Change.Prefix)
	if table.Fenced {
		text += ", and its keys get TRYAGAIN"
	}
	return fmt.Sprintf("%s; if that was interrupted, finish it with `%s`, or undo it with `%s`", text, command(table.Change), command(table.Scope(table.Change.Prefix)))
}

// maxShardsAtOnce is how many shards one call can ask.
const maxShardsAtOnce = 1 << 15

// Advance takes the next step of the change in the cluster m. Left is what the shards that
// the prefix leaves have lost.
func (s *Scopes) Advance(m *Map, left LeftLoss) *Scopes {
	if s.MovingHomes() { // every replica has that proposal on its disk
		return s.CommitHomes()
	}
	next, sets := s.advanced(), s.Change.sets()
	decisions := left.Decisions
	left.Decisions = Handover{}
	left.Prefix, left.Gone = s.Change.Prefix, s.Abandons(m)
	if left.Gone != 0 { // one era does for all of their scopes
		left.At = cmp.Or(s.AbandonedAt(left.Gone), left.At)
	}
	// An era begins with the fence, so that it has spread by the time that the prefix is served.
	if s.Fenced || left.Gone != 0 {
		next.Losses = withLoss(s.Losses, left)
	}
	if !s.Fenced {
		next.Fenced = true
		fresh := s.newSets(&s.Change)
		next.Sets, next.Founding = append(next.Sets, fresh...), append(next.Founding, fresh...)
		return next
	}
	next.Homes = s.homesAfter(decisions, m)
	next.List = slices.DeleteFunc(next.List, func(o Scope) bool { return o.Prefix == s.Change.Prefix })
	if len(sets) > 0 {
		next.List = append(next.List, s.Change)
	}
	next.Founding = slices.DeleteFunc(next.Founding, func(o RegionSet) bool { return slices.Contains(sets, o) })
	next.Change, next.Fenced = Scope{}, false
	return next
}

// Withdraw gives the change up.
func (s *Scopes) Withdraw() *Scopes {
	next := s.next()
	next.Change, next.Fenced = Scope{}, false
	return next
}

// advanced is next for a step that takes the word of every replica.
func (s *Scopes) advanced() *Scopes {
	next := s.next()
	next.Version.Step = (s.Version.Step/stride + 1) * stride
	return next
}

// next returns a copy that may be changed.
func (s *Scopes) next() *Scopes {
	next := s.Current()
	next.Version.Step, next.own = next.Version.Step+1, Everywhere
	next.List, next.Sets, next.Founding = slices.Clone(next.List), slices.Clone(next.Sets), slices.Clone(next.Founding)
	return &next
}
