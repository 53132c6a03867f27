package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// copyQueue has the copies that wait at a node, at either end.
type copyQueue struct {
	// held are the requests of others, until the Scheduler has sent their steps.
	held []heldCopy
	// line has the replicas that began a copy from a neighbour, which may since have ended.
	// They go one at a time. Every copy under way also carries all of its shard's new
	// writes, and its steps stand on the link ahead of the neighbour's reports and replies.
	//
	// Founders line up for another region too, so that their peers can copy the first shards meanwhile.
	line []*copying
}

type heldCopy struct {
	source  *copySource
	from    topology.NodeID
	request wire.Copy
	// since is when it came or last took a step, and step is the Scheduler's count then.
	since stamp.Time
	step  uint64
	came  stamp.Time
}

func (s *copySource) holdCopy(from topology.NodeID, m *wire.Copy) {
	q := &s.env.Repair
	q.release(s, from)
	q.held = append(q.held, heldCopy{s, from, *m, s.env.Mono, q.steps, s.env.Mono})
}

func (q *copyQueue) release(s *copySource, copier topology.NodeID) {
	q.held = slices.DeleteFunc(q.held, func(h heldCopy) bool { return h.source == s && h.from == copier })
}

// dropHeldCopies refuses the requests that wait, so that their copiers turn elsewhere at once.
func (s *copySource) dropHeldCopies() {
	q := &s.env.Repair
	for _, h := range q.held {
		if h.source == s {
			s.send(h.from, &wire.State{Step: h.request.Step})
		}
	}
	q.held = slices.DeleteFunc(q.held, func(h heldCopy) bool { return h.source == s })
}

// CopiersQueueing returns the longest that work waits at the nodes whose copies in bulk are under way here. It goes
// only by requests that came after a time: a copy that has slowed down would otherwise wait long for better news.
func (q *copyQueue) CopiersQueueing(after stamp.Time) (most stamp.Time) {
	for i := range q.held {
		if h := &q.held[i]; h.request.Bulk && h.came > after {
			most = max(most, h.request.Queueing)
		}
	}
	return most
}

// due reports whether the next step may go, or can wait no longer.
func (h *heldCopy) due() bool {
	env := h.source.env
	if h.from.Region() != h.source.home && h.source.exposure.withholdsSettled() {
		return false
	}
	if env.Mono-h.since >= holdAtMost {
		return true
	}
	paced := !h.request.Backlog && !env.Repair.Copies.ready(env.Mono)
	return (env.hasEarned(&h.request) || !paced && env.hasShare(h.from)) && env.roomForRepair(h.from, h.since) != 0
}

func (env *Env) hasEarned(request *wire.Copy) bool {
	return request.Bulk && env.Repair.Earned.Rate > 0 && env.Repair.Earned.ready(env.Mono)
}

// send sends one step. If the link is down, the copier starts over when it is back.
func (h *heldCopy) send() {
	s := h.source
	h.since = s.env.Mono
	if s.env.Out.Room(h.from) < 0 || !s.sendStep(h.from, &h.request) {
		s.env.Repair.release(s, h.from)
	}
}

// payForStep charges a step of a copy to the Scheduler. One that stands in for a backlog
// has the whole share, as that would, since replicas must converge within a second.
func (s *copySource) payForStep(copier topology.NodeID, request *wire.Copy, cost int64) {
	if s.env.hasEarned(request) {
		s.env.Repair.Earned.spend(s.env.Mono, cost)
		return
	}
	s.env.spendShare(copier, cost)
	if request.Backlog {
		return
	}
	if s.urgent(copier) {
		cost /= urgency
	}
	s.env.Repair.Copies.spend(s.env.Mono, cost)
}

// urgent reports whether a copier is in another region, or replaces a replica that is
// gone. Neither passes its clients' reads to the source meanwhile, as a node that has
// restarted does, and a group that is rebuilt has been a replica short for long enough.
func (s *copySource) urgent(copier topology.NodeID) bool {
	if copier.Region() != s.home {
		return true
	}
	group := s.env.Map.Group(s.home, s.shard)
	j, _, found := group.Find(copier)
	return found && group[j].Holder.Node != copier && s.neighbours.absent()&(1<<j) != 0
}

// lineUp is for a copy that begins.
func (s *copying) lineUp() {
	q := &s.env.Repair
	q.line = slices.DeleteFunc(q.line, func(other *copying) bool { return other == s || other.source == 0 })
	if s.source.Region() == s.home || s.phase != wire.Active {
		q.line = append(q.line, s)
	}
}

// first returns the replica whose turn it is to copy from source, or nil. Active replicas
// wait only for each other, since their whole region's view of another may wait for them.
func (q *copyQueue) first(source topology.NodeID, active bool) *copying {
	for _, s := range q.line {
		if s.source == source && (s.phase == wire.Active) == active {
			return s
		}
	}
	return nil
}

func (s *copying) hasTurn() bool {
	ahead, atOnce := 0, 1
	if s.source.Region() != s.home {
		atOnce = farAtOnce
	}
	for _, other := range s.env.Repair.line {
		if other == s {
			return ahead < atOnce
		}
		if other.source == s.source && (other.phase == wire.Active) == (s.phase == wire.Active) {
			ahead++
		}
	}
	return true
}

// giveUpOn ends the copies from a source that is silent, so that each in line
// need not find that out for itself.
func (q *copyQueue) giveUpOn(source topology.NodeID) {
	for _, s := range q.line {
		if s.source == source {
			s.source = 0
		}
	}
}

// stepBytes returns the size of a step, and what it costs of the share. The entries
// logged since the last step cost no more than the records, or under a flood of
// writes they would take all of it.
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
