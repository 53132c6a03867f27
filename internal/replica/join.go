package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/topology"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// joining is how a seat comes into office, after a restart or on a new node.
// It keeps asking the other two how they stand, and then does one of these:
//
//   - Both are active: it catches up, has both fence its last incarnation,
//     closes above what they had closed, and copies all that they then held.
//   - It and another have provably complete copies: it resumes.
//   - Another has just founded an epoch that names it: it copies and starts.
//   - None of those can happen: the three refound the group.
type joining struct {
	// round rises with each round of probes; the last few are remembered.
	round    uint64
	roundAt  [keptRounds]stamp.Time
	probedAt stamp.Time
	since    stamp.Time
	answers  []answer
	// caughtUp says that the seat held all that some recent answer listed.
	caughtUp   bool
	superseded bool
	wantedAt   stamp.Time

	// fencers are the peers that were active when taking began.
	fencers [2]topology.NodeID
	// fenced says that both peers have fenced the last incarnation, and goal is
	// what must be held before this one acts.
	fenced bool
	goal   wire.Marks

	refounding
}

type answer struct {
	wire.Answer
	node    topology.NodeID
	askedAt stamp.Time
	heardAt stamp.Time
}

const (
	probeEvery = 20 * ms
	keptRounds = 64
	// answerLife is how long an answer is acted on.
	answerLife = 300 * ms
	// preferTaking is how long a seat that could resume waits to hear from both
	// peers. With both active it does not rely on its disk.
	preferTaking = 150 * ms
)

// Start lets the seat act under the claim that the map gives this node. Whole
// says that the journal provably lacks nothing.
func (s *Seat) Start(whole bool) {
	s.started = true
	if s.hollow {
		s.distrust()
		whole = false
	}
	index, claim, _ := s.env.Map.Group(s.home, s.shard).Find(s.env.Self)
	if whole && !s.id.Complete && index == s.id.Seat && s.inc()>>grantShift == uint64(claim.Grant) {
		// It has promised nothing, and a founder may have named it.
		s.grant = claim.Grant
		s.leaveOffice()
		return
	}
	s.id.Complete = s.id.Complete && whole
	s.grant = 0
	s.Reclaim()
}

// Reclaim starts over if the map has changed this node's claim to the seat.
func (s *Seat) Reclaim() {
	index, claim, _ := s.env.Map.Group(s.home, s.shard).Find(s.env.Self)
	if index == s.id.Seat {
		// The map may be old, or may have dropped a later claim that this node
		// had made as the holder. The seat is its own until it is fenced.
		if claim.Grant = max(claim.Grant, uint16(s.inc()>>grantShift)); claim.Grant == s.grant {
			return
		}
	}
	s.leaveOffice()
	if index != s.id.Seat {
		s.own().dropUncommitted()
		s.id = wire.Identity{Seat: index}
	}
	s.grant = claim.Grant
	s.reincarnate(0)
}

// seated reports whether the seat stores what its peers send.
func (s *Seat) seated() bool { return s.phase == wire.Active || s.fenced }

func (s *Seat) onAnswer(from topology.NodeID, m *wire.Answer) {
	near := from.Region() == s.home
	if near && m.Seat == s.id.Seat {
		return
	}
	for j := range m.Members {
		if near {
			s.heardGrants[j] = max(s.heardGrants[j], m.Members[j].Inc>>grantShift)
		}
	}
	mine, epoch := m.Members[s.id.Seat].Inc, m.Marks[s.home].Epoch
	if s.phase == wire.Active {
		replaced := epoch == s.local().epoch && s.interrupted(mine) || epoch > s.local().epoch
		if near && m.Round == s.round && m.Phase == wire.Active && replaced {
			s.stepDown()
		}
		return
	}
	age := s.round - m.Round
	if age >= keptRounds || s.roundAt[m.Round%keptRounds] == 0 {
		return
	}
	i := slices.IndexFunc(s.answers, func(a answer) bool { return a.node == from })
	if i < 0 {
		i, s.answers = len(s.answers), append(s.answers, answer{})
	} else if last := &s.answers[i]; near && last.Phase == wire.Active && s.env.Mono-last.heardAt < answerLife {
		s.caughtUp = s.caughtUp || s.holds(&last.Marks)
	}
	s.answers[i] = answer{Answer: *m, node: from, askedAt: s.roundAt[m.Round%keptRounds], heardAt: s.env.Mono}
	s.answers[i].Earlier = slices.Clone(m.Earlier)
	s.decide()
}

// holds reports whether the seat has come as far as marks.
func (s *Seat) holds(marks *wire.Marks) bool {
	for r := range s.origins {
		o, mark := &s.origins[r], &marks[r]
		if stamp.Region(r) == s.home {
			if o.epoch != mark.Epoch || !o.held().Covers(mark.Held) {
				return false
			}
		} else if s.watermark[r] < mark.Watermark {
			return false
		}
	}
	return s.source == 0
}

// heard returns the best recent answer for seat j of this region, or nil.
func (s *Seat) heard(j int) *answer {
	var best *answer
	for i := range s.answers {
		a := &s.answers[i]
		if a.node.Region() != s.home || a.Seat != j || s.env.Mono-a.heardAt > answerLife {
			continue
		}
		if best == nil || outranks(a, best, s.env.Map.Group(s.home, s.shard)[j].Holder.Node) {
			best = a
		}
	}
	return best
}

// outranks chooses between two nodes that answer for one seat.
func outranks(a, b *answer, holder topology.NodeID) bool {
	switch {
	case (a.Phase == wire.Active) != (b.Phase == wire.Active):
		return a.Phase == wire.Active
	case a.Complete != b.Complete:
		return a.Complete
	case a.Complete:
		return a.Members[a.Seat].Inc > b.Members[b.Seat].Inc
	}
	return a.node == holder
}

func (s *Seat) tickJoin() {
	if s.env.Mono-s.probedAt >= probeEvery {
		s.ask()
	}
	s.decide()
}

// ask starts a round of probes.
func (s *Seat) ask() {
	s.round++
	s.roundAt[s.round%keptRounds], s.probedAt = s.env.Mono, s.env.Mono
	purpose := wire.Inquire
	if s.phase == wire.Taking {
		purpose = wire.Fence
	}
	for _, j := range s.others() {
		s.probe(j, purpose, 0)
	}
	s.askOtherRegions()
}

func active(a *answer) bool { return a != nil && a.Phase == wire.Active }

func (s *Seat) decide() {
	others := s.others()
	a, b := s.heard(others[0]), s.heard(others[1])
	// A holder is needed again if the group is refounded before the move ends.
	replaced := func(x *answer) bool {
		return x != nil && x.Complete && x.Members[s.id.Seat].Inc>>grantShift > uint64(s.grant)
	}
	if s.superseded = replaced(a) || replaced(b) || s.superseded && (a == nil || b == nil); s.superseded {
		s.phase, s.fenced = wire.Waiting, false
		return
	}
	both := active(a) && active(b) && a.Marks[s.home].Epoch == b.Marks[s.home].Epoch
	me := s.describe(0)
	switch {
	case s.phase == wire.Taking:
		s.continueTaking(a, b, both)
	case both:
		s.refounding = refounding{}
		s.prepareTaking(a, b)
	case s.canResume(me, a, b) || s.canResume(me, b, a):
		s.refounding = refounding{}
		if (a != nil && b != nil || s.env.Mono-s.since > preferTaking) && s.env.Now > s.ceiling {
			s.activate(s.ceiling)
		}
	case namedBy(me, a):
		s.joinFounder(a)
	case namedBy(me, b):
		s.joinFounder(b)
	default:
		s.considerRefounding(me, a, b)
	}
}

// pair reports whether two copies are complete, each by the other's word.
func (s *Seat) pair(x, y *wire.Answer) bool {
	return x.Marks[s.home].Epoch == y.Marks[s.home].Epoch &&
		continues(&x.Identity, y.Members[x.Seat].Inc) && continues(&y.Identity, x.Members[y.Seat].Inc)
}

// canResume reports whether partner vouches for this seat's copy, and the third
// seat, if it has answered, knows of no later one.
func (s *Seat) canResume(me *wire.Answer, partner, third *answer) bool {
	if partner == nil || !s.pair(me, &partner.Answer) && (!me.Complete || !named(&partner.Answer, me)) {
		return false
	}
	if third == nil || !third.Complete {
		return true
	}
	theirs, ours := third.Marks[s.home].Epoch, s.local().epoch
	known := third.Members[s.id.Seat].Inc
	return theirs < ours || theirs == ours && (known <= partner.Members[s.id.Seat].Inc || continues(&s.id, known))
}

// namedBy reports whether founder's epoch began with this incarnation in it.
func namedBy(me *wire.Answer, founder *answer) bool {
	return active(founder) && named(me, &founder.Answer)
}

// named reports whether x is an incarnation that by's epoch began with, and
// that has yet to take office.
func named(x, by *wire.Answer) bool {
	member := by.Members[x.Seat]
	return !x.Complete && member.Founder && member.Inc == x.Members[x.Seat].Inc
}

// joinFounder starts an incarnation that has promised nothing yet, and so has
// nothing to fence. It needs only what the epoch began with.
func (s *Seat) joinFounder(founder *answer) {
	s.refounding = refounding{}
	if s.local().epoch != founder.Marks[s.home].Epoch {
		s.beginCopy(founder.node, wholeCopy)
		return
	}
	s.id.Members = founder.Members
	s.activate(founder.Closed)
}

// follow subscribes to all that a peer holds.
func (s *Seat) follow(node topology.NodeID) {
	s.want(node, s.home, wire.AllLogs)
	for r := range s.remotes {
		s.want(node, r, wire.AllLogs)
	}
}

// prepareTaking copies the bulk before anything is fenced, so that a seat that
// is only being moved keeps working meanwhile.
func (s *Seat) prepareTaking(a, b *answer) {
	if s.local().epoch > a.Marks[s.home].Epoch {
		s.Clear()
		s.saveMeta()
	}
	if s.source == 0 && s.env.Mono-s.wantedAt >= 2*probeEvery {
		s.wantedAt = s.env.Mono
		// Shards split between the two peers, and swap if one does not deliver.
		s.follow([]*answer{a, b}[(int(s.shard)+int((s.env.Mono-s.since)/stepTimeout))%2].node)
	}
	if !s.caughtUp && !s.holds(&a.Marks) && !s.holds(&b.Marks) || s.source != 0 {
		return
	}
	s.doubt(a)
	s.doubt(b)
	// Peers may know the present incarnation from an attempt that was given up.
	s.reincarnate(max(a.Members[s.id.Seat].Inc, b.Members[s.id.Seat].Inc))
	s.phase, s.since, s.fencers, s.answers = wire.Taking, s.env.Mono, [2]topology.NodeID{a.node, b.node}, nil
	s.ask()
}

func (s *Seat) continueTaking(a, b *answer, both bool) {
	outbid := func(x *answer) bool {
		if x == nil || x.askedAt < s.since {
			return false
		}
		if !active(x) { // it may only be waiting to take over that seat
			return slices.Contains(s.fencers[:], x.node)
		}
		return x.Members[s.id.Seat].Inc > s.inc()
	}
	if outbid(a) || outbid(b) || s.env.Mono-s.since > stamp.Second && s.source == 0 {
		s.leaveOffice()
		return
	}
	s.doubt(a)
	s.doubt(b)
	if !s.fenced && both && s.agree(a, b) && s.agree(b, a) {
		s.afterFence(a, b)
	}
	if s.fenced && s.source == 0 && s.env.Mono-s.wantedAt >= probeEvery {
		s.wantedAt = s.env.Mono
		for _, j := range s.others() {
			s.follow(s.id.Members[j].Node)
		}
	}
	s.finishTaking()
}

// doubt gives up being complete if x knows of an incarnation that came between.
func (s *Seat) doubt(x *answer) {
	if s.id.Complete && active(x) && s.interrupted(x.Members[s.id.Seat].Inc) {
		s.id.Complete, s.id.Earlier = false, nil
		s.saveMeta()
	}
}

// interrupted reports whether incarnation known came since this copy began, and
// is not of it. A peer that knows only of an older one has itself been replaced.
func (s *Seat) interrupted(known uint64) bool {
	began := s.inc()
	if len(s.id.Earlier) > 0 {
		began = s.id.Earlier[0]
	}
	return known > began && !continues(&s.id, known)
}

// agree reports whether x has fenced for this incarnation, and knows y by the
// incarnation that answered. If not, y may have been replaced since.
func (s *Seat) agree(x, y *answer) bool {
	return x.Marks[s.home].Epoch == s.local().epoch &&
		x.Members[s.id.Seat].Inc == s.inc() && x.Members[y.Seat].Inc == y.Members[y.Seat].Inc
}

// afterFence closes first and copies second: an entry that is still waiting for
// its acknowledgement must get a stamp above every watermark.
func (s *Seat) afterFence(a, b *answer) {
	s.raiseClosed(max(a.Closed, b.Closed) + 1)
	s.goal = a.Marks
	for r := range s.goal {
		s.goal[r].Watermark = min(a.Marks[r].Watermark, b.Marks[r].Watermark)
	}
	for j := range s.goal[s.home].Held {
		s.goal[s.home].Held[j] = max(a.Logged[j], b.Logged[j])
	}
	for _, x := range []*answer{a, b} {
		s.id.Members[x.Seat] = wire.Member{Node: x.node, Inc: x.Members[x.Seat].Inc}
	}
	s.fenced, s.wantedAt = true, 0
	s.saveMeta()
	s.ask() // has both peers send their logs from what is held
}

func (s *Seat) finishTaking() {
	if s.fenced && s.holds(&s.goal) {
		// Neither peer has these. Until now they kept a complete copy complete.
		s.own().dropUncommitted()
		s.activate(s.closed)
	}
}
