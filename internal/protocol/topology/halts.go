package topology

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A key's decider has all the key's results and receipts, or else waits for an operator's word that was
// given after their loss. It comes by them in one way: each earlier home releases them. What a key
// waits for stays with its prefix, whatever becomes of rules, scopes and regions; see Waits.

// Halt is a loss of one region's decisions.
type Halt struct {
	At     stamp.Time   `json:"at"`
	Region stamp.Region `json:"region"`
}

// AcceptedThrough returns the time up to which the operator has accepted losses.
func (h *Homes) AcceptedThrough() stamp.Time { return max(h.Accepted, slices.Max(h.Resumed[:])) }

// Awaits reports whether a loss has yet to be accepted.
func (h *Homes) Awaits(lostAt stamp.Time) bool { return lostAt > h.AcceptedThrough() }

// HaltedByImport reports whether a restore from an export has yet to be accepted. The export lacks the holds
// that were granted after it, and while the restore runs, keys lack their rows. The halt begins with its proposal.
func (s *Scopes) HaltedByImport() bool {
	return s != nil && s.Homes.Awaits(s.LatestHomes().ImportedAt)
}

// ImportHalt returns the change that comes before a restore's first row.
func (m *Map) ImportHalt(now stamp.Time) HomeChange {
	return HomeChange{Do: HaltForImport, ImportedAt: max(now, m.Scopes.LatestHomes().AcceptedThrough()+1)}
}

// WrittenOff reports whether keys may be decided without the release of region r, which is retired.
// IDs from before the time may then have lost their receipts.
func (h *Homes) WrittenOff(r stamp.Region, m *Map) (at stamp.Time, is bool) {
	region := m.Regions[r]
	switch {
	case region == nil || !region.Retired:
		return 0, false
	case region.RetiredByOldRelease && region.WoundDown:
		return 0, true
	case region.RetiredByOldRelease:
		at = h.Resumed[r]
	}
	at = max(at, h.GivenUp[r])
	return at, at != 0
}

// Unreleasing reports whether region r will make no further release, and is not written off.
func (h *Homes) Unreleasing(r stamp.Region, m *Map) bool {
	_, writtenOff := h.WrittenOff(r, m)
	return m.Regions[r] != nil && m.Regions[r].Retired && !writtenOff
}

// Resumption returns the operator's word on all that the cluster m has lost by now.
// HaltedAt is the latest loss that a node has told of.
func (m *Map) Resumption(haltedAt, now stamp.Time) HomeChange {
	change := HomeChange{Do: ResumeHomes, Accepted: max(haltedAt, m.Scopes.LatestHomes().ImportedAt)}
	for _, rule := range m.Scopes.LatestHomes().List {
		change.Accepted = max(change.Accepted, rule.Halt.At)
	}
	for r, region := range m.Regions {
		if region != nil && region.Retired {
			change.GivenUp[r] = now
		}
	}
	return change
}

// Halts tells an operator which keys take no decisions, as far as the table shows.
func (m *Map) Halts() (halts []string) {
	const remedy = "take no decisions; once their longest hold has ended, run `waypoint home resume`"
	homes := new(m.Scopes.Current().Homes)
	if m.Scopes.HaltedByImport() {
		halts = append(halts, "after an import, keys "+remedy)
	}
	for r, region := range m.Regions {
		if region.Gone() && homes.Names(stamp.Region(r), m) {
			halts = append(halts, fmt.Sprintf("the keys whose home was %q %s", region.Name, remedy))
		}
	}
	for _, rule := range homes.Rules(m) {
		if homes.Awaits(rule.Halt.At) {
			halts = append(halts, fmt.Sprintf("after a loss in their former scope, %s %s", m.DescribeHome(rule), remedy))
		}
	}
	return halts
}
