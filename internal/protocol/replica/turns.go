package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How copies share a node. A source holds requests until it has credit, since only
// it knows how busy it is and how many are copying. A copier takes one replica at a
// time from each neighbour, since every copy under way also carries all of its
// shard's new writes.

const (
	// holdAtMost keeps a copier from taking its source for dead.
	holdAtMost = stepTimeout / 4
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

// heldCopy is a request whose next step waits for credit, or for room on the link.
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
}

// dropHeldCopies refuses the requests that wait, so that their copiers turn elsewhere at once.
func (s *Replica) dropHeldCopies() {
	for _, h := range s.env.turns.steps {
		if h.replica == s {
			s.send(h.from, &wire.State{Step: h.request.Step})
		}
	}
	s.env.turns.steps = slices.DeleteFunc(s.env.turns.steps, func(h heldCopy) bool { return h.replica == s })
}

// due reports whether the next step may go, or can wait no longer.
func (h *heldCopy) due() bool {
	s := h.replica
	if s.env.Mono-h.since >= holdAtMost {
		return true
	}
	return s.env.SourceCredit > 0 && s.roomForBulk(h.from, h.since) != 0
}

// dueStep returns the place in line of the first step that is due, or -1.
func (t *turns) dueStep() int {
	for i := range t.steps {
		if t.steps[i].due() {
			return i
		}
	}
	return -1
}

// StepDue reports whether SendStep has something to do.
func (env *Env) StepDue() bool { return env.turns.dueStep() >= 0 }

// SendStep sends one step of one copy. A request for more goes to the back of the line.
func (env *Env) SendStep() {
	t := &env.turns
	i := t.dueStep()
	if i < 0 {
		return
	}
	h := t.steps[i]
	t.steps = slices.Delete(t.steps, i, i+1)
	if env.Out.Room(h.from) < 0 {
		return // the copier starts over when the link is back
	}
	h.since = env.Mono
	more := h.replica.sendStep(h.from, &h.request)
	if more {
		t.steps = append(t.steps, h)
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
