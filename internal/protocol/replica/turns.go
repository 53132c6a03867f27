package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// How copies share a node. A source holds requests until it has credit, since only
// it knows how busy it is and how many are copying. A copier takes one replica at a
// time from each neighbour, since every copy under way also carries all of its
// shard's new writes.

const (
	// holdAtMost keeps a copier from taking its source for dead.
	holdAtMost = stepTimeout / 4
	// smallSteps is how many of the smallest steps make an ordinary one.
	smallSteps = 4
	// farBargain is how many times further a source's credit goes for another
	// region. That adds no forwarded reads, and copies once for each origin.
	farBargain = 4
)

// turns is what the replicas of a node wait in line for, oldest first.
type turns struct {
	steps []heldCopy
	// joiners have begun a copy from a neighbour, which may since have ended.
	joiners []*Replica
}

// heldCopy is a request for a step that waits for credit.
type heldCopy struct {
	replica *Replica
	from    topology.NodeID
	request wire.Copy
	since   stamp.Time
}

func (s *Replica) holdCopy(from topology.NodeID, m *wire.Copy) {
	t := &s.env.turns
	t.steps = slices.DeleteFunc(t.steps, func(old heldCopy) bool { return old.replica == s && old.from == from })
	t.steps = append(t.steps, heldCopy{s, from, *m, s.env.Mono})
	s.env.ServeCopies()
}

func (s *Replica) dropHeldCopies() {
	s.env.turns.steps = slices.DeleteFunc(s.env.turns.steps, func(h heldCopy) bool { return h.replica == s })
}

// ServeCopies gives the steps that SourceCredit allows, or that can wait no longer.
func (env *Env) ServeCopies() {
	for t := &env.turns; len(t.steps) > 0 && (env.SourceCredit > 0 || env.Mono-t.steps[0].since >= holdAtMost); {
		h := t.steps[0]
		t.steps = slices.Delete(t.steps, 0, 1)
		h.request.Bytes = int(min(int64(h.request.Bytes), max(env.SourceCredit, env.Tuning.CopyBytes/smallSteps)*h.replica.bargain(h.from)))
		h.replica.onCopy(h.from, &h.request)
	}
}

func (s *Replica) bargain(copier topology.NodeID) int64 {
	if copier.Region() != s.home {
		return farBargain
	}
	return 1
}

// lineUp is for a copy that begins. An active replica waits for nobody, since its
// whole region's view of another may wait for it.
func (s *Replica) lineUp() {
	t := &s.env.turns
	t.joiners = slices.DeleteFunc(t.joiners, func(other *Replica) bool { return other == s || other.source == 0 })
	if s.phase != wire.Active && s.source.Region() == s.home {
		t.joiners = append(t.joiners, s)
	}
}

// first returns the replica whose turn it is to copy from source, or nil.
func (t *turns) first(source topology.NodeID) *Replica {
	for _, s := range t.joiners {
		if s.source == source {
			return s
		}
	}
	return nil
}

func (s *Replica) hasTurn() bool {
	first := s.env.turns.first(s.source)
	return first == nil || first == s || s.phase == wire.Active
}

// giveUpOn ends the copies from a source that is silent, so that each in line
// need not find that out for itself.
func (t *turns) giveUpOn(source topology.NodeID) {
	for _, s := range t.joiners {
		if s.source == source {
			s.source = 0
		}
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
