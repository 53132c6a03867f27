package replica

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// brokenTakeover spares a refounding the loss of any write, if one peer had fenced a running
// holder when the other lost its disk.
//
// Every write is on two replicas. If the newcomer says that it gave up, and never acted, then the
// old holder and the peer that fenced it have them all. None of this outlasts a restart.
type brokenTakeover struct {
	// fencedOut has, for each place, the last incarnation that may have acted before the present one.
	// Unopposed has the same once the present one has given up.
	fencedOut, unopposed [topology.Replicas]uint64
	// yielded has the replica's own incarnation, in the place of the peer whose fence ended it.
	yielded [topology.Replicas]uint64
	// uncommitted are the entries that it dropped then. The third replica may have shown them.
	uncommitted []mvcc.Raw
}

// noteFence comes before the replica in place j is fenced.
func (s *joining) noteFence(j int) {
	t := s.takeover
	t.fencedOut[j], t.unopposed[j] = cmp.Or(t.unopposed[j], s.id.Members[j].Inc), 0
}

// noteGivingUp takes a probe from a member. One that has acted is complete, or has another incarnation.
func (s *joining) noteGivingUp(m *wire.Probe) {
	if j := m.Replica; m.Purpose == wire.Inquire && !m.Complete {
		s.takeover.unopposed[j] = s.takeover.fencedOut[j]
	}
}

// yieldTo steps down for an active peer that has fenced this replica, or begun another epoch.
func (s *joining) yieldTo(peer *wire.Answer) {
	*s.takeover = brokenTakeover{}
	if peer.Marks[s.home].Epoch == s.local().epoch && continues(&peer.Identity, s.id.Members[peer.Replica].Inc) {
		s.takeover.yielded[peer.Replica], s.takeover.uncommitted = s.inc(), slices.Clone(s.own().after(s.own().firm))
	}
	s.replica.stepDown()
}

// yieldedInVain reports whether holder stepped down for a fence of peer's, behind which nobody has acted.
func (s *refounding) yieldedInVain(holder, peer *wire.Answer) bool {
	epoch := cmp.Or(s.local().epoch, holder.Marks[s.home].Epoch)
	sound := func(x *wire.Answer) bool {
		return x.Marks[s.home].Epoch == epoch && !x.Forked && !x.Doubts.Copied && x.Doubts.Restarted == 0
	}
	inc := holder.Yielded[peer.Replica]
	return inc != 0 && inc == peer.Unopposed[holder.Replica] && peer.Survivor && sound(holder) && sound(peer)
}

// formerHolder returns the replica of the group that has yielded in vain, or nil.
func (s *refounding) formerHolder(a, b *answer) *wire.Answer {
	group := s.inquiry.withOwn(a, b)
	for _, x := range group {
		if slices.ContainsFunc(group, func(peer *wire.Answer) bool { return s.yieldedInVain(x, peer) }) {
			return x
		}
	}
	return nil
}

// awaitsFormerHolder reports whether such a replica has yet to commit what it had dropped, as it
// would have by standing aside. If that is this one, it does so.
func (s *refounding) awaitsFormerHolder(a, b *answer) bool {
	holder := s.formerHolder(a, b)
	if holder == nil || holder.Survivor {
		return false
	}
	if holder.Replica != s.id.Replica {
		return true
	}
	entries, own := s.takeover.uncommitted, s.own()
	if len(entries) > 0 && entries[0].Seq() != own.last+1 {
		*s.takeover = brokenTakeover{}
		return false
	}
	for _, e := range entries {
		own.put(e)
	}
	s.journal.journalEntries(s.id.Replica, entries)
	s.group.commit(own.last, max(s.env.Now, s.journal.ceiling)+1)
	s.id.Survivor, s.takeover.uncommitted = true, nil
	s.journal.saveMeta()
	return false
}

// keptThroughTakeover reports whether the founder has gathered all that such a replica holds.
func (s *refounding) keptThroughTakeover(a, b *answer) bool {
	holder := s.formerHolder(a, b)
	return holder != nil && holder.Survivor && s.local().held().Covers(a.Logged) && s.local().held().Covers(b.Logged)
}
