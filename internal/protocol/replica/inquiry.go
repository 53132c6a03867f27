package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// inquiry is what the shard's other replicas have answered to probes, and what their disks prove.
type inquiry struct {
	inquiryUses

	// round rises with each round of probes.
	round   uint64
	answers []answer
	// heardOf has the incarnation with the highest grant that any peer has known in each place.
	heardOf    [topology.Replicas]wire.Member
	toldSlowAt stamp.Time
	// slow has, for each peer, the ceiling that its disk last had, and when it told of that.
	slow [topology.Replicas]stamp.Interval
}

type answer struct {
	wire.Answer
	node    topology.NodeID
	askedAt stamp.Time
	heardAt stamp.Time
}

// begin forgets all answers, and takes none to an earlier probe.
func (s *inquiry) begin() {
	s.round, s.answers = s.env.Rand.Uint64(), nil
}

func (s *inquiry) newProbe(purpose wire.Purpose, target uint64) *wire.Probe {
	return &wire.Probe{Purpose: purpose, Round: s.round, Epoch: s.local().epoch, Identity: s.id, Held: s.local().held(), Target: target, Doubts: s.gate.Doubts.Doubts}
}

func (s *inquiry) probe(j int, purpose wire.Purpose, target uint64) {
	m := s.newProbe(purpose, target)
	replica := s.env.Map.Group(s.home, s.shard)[j]
	for node := range claimants(replica) {
		s.send(node, m)
	}
	// This node's map may be older than the last takeover.
	if known := s.id.Members[j].Node; known != 0 && known != replica.Holder.Node && known != replica.Next.Node && s.joining.member() {
		s.send(known, m)
	}
}

func (s *inquiry) describe(round uint64) *wire.Answer {
	closed, inherited := s.closed, s.group.inherited
	if s.phase != wire.Active {
		closed, inherited = s.journal.ceiling, s.own().last
	}
	return &wire.Answer{
		Round: round, Phase: s.phase, Identity: s.id, Closed: closed, Inherited: inherited,
		Logged: s.logged(), Marks: s.marks(), Stable: s.stable, Purged: s.purged,
		Doubts: s.gate.Doubts.Doubts, Since: s.history.waitingSince(), Reached: s.history.reached(), Ceiling: s.gate.Doubts.Ceiling,
		Heard: s.heardClosed(), Forked: s.local().forked, Exact: s.journal.exact, Audited: s.gate.Audited, Ended: cmp.Or(s.history.end.Reached, s.history.reached()),
		Whole: s.history.end.Whole, Slow: s.slow, Evicts: s.env.Reclaimer.Evicts(), Yielded: s.takeover.yielded, Unopposed: s.takeover.unopposed,
		Stopped: stamp.Interval{From: s.env.ReplayedUp, To: s.journal.stoppedUnder}, Attended: s.history.attended, Coordinated: s.journal.coordinated,
		Gap: s.gap, Bar: s.bar, Unproved: s.history.unproved, Kept: s.history.kept,
	}
}

func (s *inquiry) hearOf(j int, member wire.Member) {
	if member.Inc > s.heardOf[j].Inc {
		s.heardOf[j] = member
	}
}

// heard returns the best recent answer for replica j of this region, or nil.
func (s *inquiry) heard(j int) *answer {
	var best *answer
	for i := range s.answers {
		a := &s.answers[i]
		if a.node.Region() != s.home || a.Replica != j || s.env.Mono-a.heardAt > answerLife {
			continue
		}
		if best == nil || outranks(a, best, s.env.Map.Group(s.home, s.shard)[j].Holder.Node) {
			best = a
		}
	}
	return best
}

// withOwn returns how the whole group stands, given the peers' answers.
func (s *inquiry) withOwn(a, b *answer) []*wire.Answer {
	return []*wire.Answer{s.describe(0), &a.Answer, &b.Answer}
}

// reportsFork reports whether a peer knows of a fork in this replica's epoch. A founder
// without a disk takes on that epoch with its first copy, and may found before it is told.
func (s *inquiry) reportsFork(peer *answer) bool {
	return peer.Forked && peer.Marks[s.home].Epoch == s.local().epoch
}

func (s *inquiry) blank(me *wire.Answer, a, b *answer) bool {
	return me.Marks[s.home].Epoch == 0 && a.Marks[s.home].Epoch == 0 && b.Marks[s.home].Epoch == 0
}

// bestFar returns the replica of another region that holds the most of this region's
// writes, if any has data, and the best of those that do not evict.
func (s *inquiry) bestFar() (best, keeper *answer) {
	ahead := func(x, y *answer) bool { return y == nil || x.Marks[s.home].Watermark > y.Marks[s.home].Watermark }
	for i := range s.answers {
		a := &s.answers[i]
		if !s.isRecentFar(a) || a.Marks[a.node.Region()].Epoch == 0 {
			continue
		}
		if ahead(a, best) {
			best = a
		}
		if !a.Evicts && ahead(a, keeper) {
			keeper = a
		}
	}
	if keeper != nil && !ahead(best, keeper) {
		best = keeper
	}
	return best, keeper
}

func (s *inquiry) isRecentFar(a *answer) bool {
	return a.node.Region() != s.home && s.env.Mono-a.heardAt <= 2*answerLife
}

// pair reports whether two copies are complete, each by the other's word, and no
// replica that has answered knows better.
func (s *inquiry) pair(x, y *wire.Answer) bool {
	return s.vouchForEachOther(x, y) && !s.knowsBetter(s.describe(0), x, y) &&
		!slices.ContainsFunc(s.answers, func(z answer) bool { return s.knowsBetter(&z.Answer, x, y) })
}

func (s *inquiry) vouchForEachOther(x, y *wire.Answer) bool {
	return x.Marks[s.home].Epoch == y.Marks[s.home].Epoch &&
		continues(&x.Identity, y.Members[x.Replica].Inc) && continues(&y.Identity, x.Members[y.Replica].Inc)
}

// restored reports whether a group that cannot resume has backups for disks. Either it
// would have resumed had nobody known better, or it went on for longer after them
// than a loss of power can take.
func (s *inquiry) restored(me *wire.Answer, a, b *answer) bool {
	outdated := func(x, y *wire.Answer) bool { return s.vouchForEachOther(x, y) && !s.pair(x, y) }
	if outdated(me, &a.Answer) || outdated(me, &b.Answer) || outdated(&a.Answer, &b.Answer) {
		return true
	}
	epoch, ceiling := me.Marks[s.home].Epoch, max(me.Closed, a.Closed, b.Closed)
	if epoch == 0 || a.Marks[s.home].Epoch != epoch || b.Marks[s.home].Epoch != epoch || min(me.Closed, a.Closed, b.Closed) == 0 {
		return false
	}
	reached := max(me.Reached, a.Reached, b.Reached)
	return slices.ContainsFunc(s.answers, func(z answer) bool {
		watermark := z.Marks[s.home].Watermark
		return min(z.Purged, watermark) > ceiling || s.gate.RestartedAfter(reached, ceiling, watermark)
	})
}

// knowsBetter reports whether z has seen the group go on after the disk of x or y.
func (s *inquiry) knowsBetter(z, x, y *wire.Answer) bool {
	mark := &z.Marks[s.home]
	if epoch := x.Marks[s.home].Epoch; mark.Epoch != epoch {
		return mark.Epoch > epoch
	}
	for j, held := range mark.Held {
		if held > max(x.Logged[j], y.Logged[j]) {
			return true
		}
	}
	outdated := func(x *wire.Answer) bool {
		return x.Phase != wire.Active &&
			(mark.Held[x.Replica] > x.Logged[x.Replica] || x.Heard[x.Replica] > x.Closed || min(z.Purged, mark.Watermark) > max(x.Closed, x.Stable))
	}
	return outdated(x) || outdated(y)
}

// intact reports whether all three disks are of one epoch.
func (s *inquiry) intact() bool {
	others := s.others()
	return s.keptDisks(s.heard(others[0]), s.heard(others[1]))
}

// stoppedAt returns a time after which no two replicas of the group have been active.
func (s *inquiry) stoppedAt() stamp.Time {
	others := s.others()
	since := []stamp.Time{s.history.waitingSince(), s.heard(others[0]).Since, s.heard(others[1]).Since}
	slices.Sort(since)
	return since[1]
}

func (s *inquiry) heardEveryFarReplica() bool {
	for node := range s.otherReplicas {
		if node.Region() != s.home && !slices.ContainsFunc(s.answers, func(a answer) bool { return a.node == node }) {
			return false
		}
	}
	return true
}

func (s *inquiry) lastRound() uint64 {
	return s.round
}
