package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// How a source paces the copies that are made of it. Only it knows how busy it
// is and how many are copying, so it holds their requests until it has credit.

const (
	// holdAtMost keeps a copier from taking its source for dead.
	holdAtMost = stepTimeout / 4
	// smallSteps is how many of the smallest steps make an ordinary one.
	smallSteps = 4
)

// heldCopy is a request for a step that waits for credit.
type heldCopy struct {
	from    topology.NodeID
	request wire.Copy
	since   stamp.Time
}

func (s *Seat) holdCopy(from topology.NodeID, m *wire.Copy) {
	s.held = slices.DeleteFunc(s.held, func(old heldCopy) bool { return old.from == from })
	s.held = append(s.held, heldCopy{from, *m, s.env.Mono})
	s.serveCopies()
}

func (s *Seat) serveCopies() {
	for len(s.held) > 0 && (s.env.SourceCredit > 0 || s.env.Mono-s.held[0].since >= holdAtMost) {
		h := s.held[0]
		s.held = s.held[1:]
		h.request.Bytes = int(min(int64(h.request.Bytes), max(s.env.SourceCredit, s.env.Tuning.CopyBytes/smallSteps)))
		s.onCopy(h.from, &h.request)
	}
}

// stepBytes returns the size of a step, and what it costs in credit. The entries
// logged since the last step cost no more than the records, or under a flood of
// writes they would take all the credit.
func stepBytes(step *wire.State) (bytes, cost int64) {
	var entries, records int64
	for _, e := range step.Entries {
		entries += int64(wireBytes(e.Key, e.Value))
	}
	for i := range step.Records {
		records += int64(wireBytes(step.Records[i].Key, step.Records[i].Value))
	}
	return records + entries, records + min(entries, records)
}
