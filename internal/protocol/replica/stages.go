package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/spill"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// How a replica moves all its parts from one stage of life to the next.

// forget drops all data, and the standing that came with it.
func (s *Replica) forget() {
	s.env.Restarts.Cleared = max(s.env.Restarts.Cleared, s.watermark[s.home])
	s.store.Clear()
	s.crossings.Forget()
	s.replaying.forget()
	s.images.forget()
	s.intake.forget()
	s.gate.Forget()
	s.takeover, s.history.heldThrough, s.history.kept = brokenTakeover{}, 0, false
	s.spilled.Clear()
	s.spilled = spill.New(s.env.Scratch, &s.env.buffers)
	s.salvaging.forget()
	s.copying.forget()
	s.journal.forget()
	s.upkeep.forget()
	s.origins, s.watermark, s.gap = [stamp.MaxRegions]origin{}, s.emptyWatermark(), wire.Gap{}
	s.seams, s.floors, s.stable, s.purged = [stamp.MaxRegions][]seam{}, [2]stamp.Vector{}, 0, 0
	for r := range s.origins {
		if stamp.Region(r) != s.home {
			s.origins[r].epoch = firstEpoch
		}
	}
	s.id.Complete, s.id.Survivor, s.id.Earlier = false, false, nil
	s.life = s.env.Rand.Uint64() | 1
}

// Clear drops all data, in the journal too.
func (s *Replica) Clear() {
	s.forget()
	s.journal.promise(&wire.Cleared{})
}

// Close gives up the replica, which has moved to another node.
func (s *Replica) Close() {
	s.copySource.dropHeldCopies()
	s.dropTwin()
	s.deactivate()
	s.Clear()
}

// stepDown makes the replica a mere copy, which vouches for nothing.
func (s *Replica) stepDown() {
	s.id.Complete = false
	s.own().dropUncommitted()
	s.deactivate()
	s.joining.reincarnate(0)
}

// standAside steps down for a refounding, which must still know if the copy was complete.
// The journal has that after all the entries, so no disk has it without them.
func (s *Replica) standAside() {
	s.journal.noteEnd()
	// Its peers may have shown what it had sent them, and then lost that to a restore or with their power.
	if s.id.Complete {
		s.history.heldThrough = s.watermark[s.home]
		closed := max(s.env.Now, s.journal.ceiling)
		if s.local().forked { // its last stamp tells how much of the earlier history it has
			closed = max(s.closed, s.watermark[s.home])
		}
		s.group.commit(s.own().last, closed+1)
	} else if !s.local().forked { // it has lost power, and a later stamp would say that it had not
		s.group.commit(s.own().last, s.watermark[s.home]+1)
	}
	s.id.Survivor = s.id.Survivor || s.id.Complete
	s.stepDown()
}

// deactivate returns to waiting, and sends the requests in hand elsewhere.
func (s *Replica) deactivate() {
	s.acks.stop()
	s.exposure.stop()
	s.reads.stop()
	s.writes.stop()
	s.decisions.decider.Stop()
	s.phase, s.current, s.store.Tap = wire.Waiting, false, nil
	s.copying.stop()
	s.group.stop()
	s.repair.stop()
	s.streams.stop()
	s.joining.begin(s.env.Mono, s.marks()[s.home])
}

// activate makes the replica active, having closed at least closed.
func (s *Replica) activate(closed stamp.Time) {
	if s.images.ofCopy.open() {
		panic("replica: it would vouch for records that its journal lacks")
	}
	if !s.id.Complete { // it has copied all that the group has
		clear(s.id.Pledged[:])
	}
	s.group.start(closed)
	s.exposure.start()
	s.retention.start()
	s.audit.dating, s.takeover = dating{}, brokenTakeover{}
	s.phase, s.id.Complete, s.id.Survivor = wire.Active, true, false
	s.copying.stop()
	s.copying.unfinished, s.history.end, s.history.unproved, s.history.heldThrough = 0, wire.End{}, false, 0
	s.history.kept = false
	s.joining.begin(0, wire.Mark{})
	for r := range s.origins {
		s.origins[r].inboundStream = inboundStream{repairing: repairing{directAt: s.env.Mono, patience: minPatience}}
	}
	s.gate.ForgetCounterparts()
	s.journal.saveMeta()
	s.journal.recorded = s.env.Syncs.Next()
	s.audit.tickDoubts() // other regions must not be told to refuse times that a refounding has gathered
	s.decisions.findCrossings()
	s.Tick(true)
}
