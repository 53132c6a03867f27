package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// succession is how a replica moves from a node that still serves it. A takeover needs both
// peers to fence the old holder, and if one crashes in between, the other is left alone.
//
// So the old holder fences itself. It stops for good, and gives one heir all that it holds and
// has promised. The heir goes on as the same copy, as if that had been paused, and each peer
// takes it on without a word from the other. Only a holder that is silent is fenced by its peers.
type succession struct {
	// predecessor is who both peers take to be the replica, if that is on another node.
	predecessor wire.Member
	// expectedAt is when that was learnt, or it last answered that it is active. It is zero
	// once it has answered otherwise.
	expectedAt stamp.Time
	// givenUpAt is since when the replica has been ready to fence it.
	givenUpAt stamp.Time
	// succeeding says that the replica has caught up, and asks for its place.
	succeeding bool
	// bequeathed says that this replica has just handed itself over.
	bequeathed bool
}

func (s *joining) notePredecessor(a, b *answer) {
	known := a.Members[s.id.Replica]
	if known.Node != b.Members[s.id.Replica].Node || known.Node == s.env.Self {
		known = wire.Member{}
	}
	if known != s.predecessor {
		s.succession = succession{predecessor: known, expectedAt: s.env.Mono}
	}
}

func (s *joining) expectsBequest() bool {
	return s.predecessor.Node != 0 && s.expectedAt != 0 && s.env.Mono-s.expectedAt <= answerLife
}

// askPredecessor asks how it stands, and for its place once the replica has caught up.
func (s *joining) askPredecessor() {
	if s.phase != wire.Waiting || s.predecessor.Node == 0 {
		return
	}
	purpose := wire.Inquire
	if s.succeeding {
		purpose = wire.Succeed
	}
	s.send(s.predecessor.Node, s.inquiry.newProbe(purpose, s.predecessor.Inc))
}

func (s *joining) hearPredecessor(from topology.NodeID, m *wire.Answer) {
	if from != s.predecessor.Node {
		return
	}
	s.expectedAt = 0
	if m.Phase == wire.Active && m.Members[m.Replica].Inc == s.predecessor.Inc {
		s.expectedAt, s.givenUpAt = s.env.Mono, 0
	}
}

// mayFence reports whether a replica that has caught up has no predecessor to wait for. If it
// has given one up, both peers must have answered since, or one may be dead already.
func (s *joining) mayFence(a, b *answer) bool {
	if s.expectsBequest() {
		return false
	}
	if s.predecessor.Node == 0 {
		return true
	}
	s.givenUpAt = recovery.Earliest(s.givenUpAt, s.env.Mono)
	return min(a.askedAt, b.askedAt) >= s.givenUpAt
}

// bequeath hands the replica over to a later claim, unless that has yet to be sent some of
// what is committed. It reports whether it did.
func (s *joining) bequeath(heir topology.NodeID, m *wire.Probe) bool {
	inc := m.Members[m.Replica].Inc
	if s.phase != wire.Active || m.Target != s.inc() || inc>>grantShift < uint64(s.rank) || !s.streams.shipAll(heir, s.home) {
		return false
	}
	for r := range s.remotes {
		if !s.streams.shipAll(heir, r) {
			return false
		}
	}
	bequest := &wire.Bequest{Heir: inc, Answer: *s.inquiry.describe(m.Round), Uncommitted: runOf(s.own().after(s.own().firm))}
	bequest.Closed, bequest.Lineages = max(s.closed, s.journal.lastFrom), s.local().lineages()
	s.send(heir, bequest) // it leaves only once the journal has what follows
	s.inquiry.hearOf(s.id.Replica, m.Members[m.Replica])
	s.replica.stepDown()
	s.bequeathed, s.superseded = true, true
	return true
}

// awaitsHeir reports whether peers may have yet to hear of the replica's heir. To take the
// place back meanwhile would fence that off.
func (s *joining) awaitsHeir() bool { return s.bequeathed && s.env.Mono-s.since < takingPatience }

func (s *joining) onBequest(from topology.NodeID, m *wire.Bequest) {
	if s.phase != wire.Waiting || from != s.predecessor.Node || m.Heir != s.inc() || m.Replica != s.id.Replica {
		return
	}
	s.expectedAt = 0
	s.copying.stop()
	run, own := &m.Uncommitted, s.own()
	if !s.holds(&m.Marks) || s.local().forked || !s.group.followBranches(s.home, s.id.Replica, run, m.Lineages[m.Replica].Over(run)) {
		return
	}
	own.dropUncommitted()
	s.journal.saveMeta()
	for _, e := range run.Entries {
		if e.Seq() == own.last+1 { // a peer may have passed on the first ones
			own.put(s.local().clone(e))
			s.journal.noteLogged(e.Dep(s.home))
		}
	}
	s.journal.journalEntries(s.id.Replica, own.after(own.firm))
	s.gate.EndAudit()
	s.audit.inheritDoubts()
	s.journal.stampAbove(m.Closed)
	s.group.raiseClosed(max(m.Closed, s.watermark[s.home]))
	s.id = m.Identity
	s.id.Earlier = slices.Clone(m.Earlier)
	s.reincarnate(m.Heir)
	s.replica.activate(s.closed)
}
