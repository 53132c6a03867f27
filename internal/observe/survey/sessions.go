package survey

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// Sessions counts those that the clients of one name have begun.
type Sessions struct {
	Started uint64 `json:"started"`
	// Synced counts those of them that began with WP.SYNC for every region, as middleware's
	// do for a request with no token.
	Synced uint64 `json:"synced"`
}

// Starter is a name of clients that have begun sessions since the nodes started.
type Starter struct {
	Client string `json:"client"`
	Sessions
}

// starters returns the busiest first.
func (s *Survey) starters() []Starter {
	byName := map[string]Sessions{}
	for _, report := range s.Reports {
		for name, n := range report.Traffic.Sessions {
			sum := byName[name]
			byName[name] = Sessions{sum.Started + n.Started, sum.Synced + n.Synced}
		}
	}
	all := []Starter{}
	for name, n := range byName {
		all = append(all, Starter{Printable(name), n})
	}
	slices.SortFunc(all, func(a, b Starter) int {
		return cmp.Or(cmp.Compare(b.Started, a.Started), cmp.Compare(a.Client, b.Client))
	})
	return all
}

func startersLine(starters []Starter, all bool) string {
	const few = 5
	var parts []string
	for i, s := range starters {
		if i == few && !all {
			parts = append(parts, fmt.Sprintf("and %d more; see --all", len(starters)-i))
			break
		}
		part := s.Client + " " + humanize.Comma(int64(s.Started))
		if s.Synced > 0 {
			part += " (" + humanize.Comma(int64(s.Synced)) + " synced)"
		}
		parts = append(parts, part)
	}
	return "Sessions started by: " + strings.Join(parts, ", ")
}
