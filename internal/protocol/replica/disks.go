package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// keptAllShown reports whether the group refounds after a loss of power that spared
// one replica. Each write that was acknowledged or read was then on that one, or
// synced to a disk.
func (s *inquiry) keptAllShown(a, b *answer) bool {
	group, o := s.withOwn(a, b), s.local()
	kept := func(x *wire.Answer) bool { return x.Marks[s.home].Epoch == o.epoch || s.neverJoined(x) }
	spared := func(x *wire.Answer) bool { return x.Survivor && x.Marks[s.home].Epoch == o.epoch }
	return o.epoch != 0 && kept(&a.Answer) && kept(&b.Answer) && (slices.ContainsFunc(group, spared) || s.neverWrote(a, b)) && !s.hasOldDisk(a, b)
}

// neverJoined reports whether a replica is still of the epoch that the last refounding ended.
// One that has copied its founder, but has yet to act or to hold a write of the new epoch, is so too.
func (s *inquiry) neverJoined(x *wire.Answer) bool {
	mark := &x.Marks[s.home]
	epoch := mark.Epoch
	if x.Replica != s.id.Replica && named(x, s.describe(0)) && mark.Held == (wire.Positions{}) && epoch > s.gate.Loss(s.home).Epoch {
		epoch = mark.Loss.Epoch
	}
	return epoch != 0 && epoch == s.gate.Loss(s.home).Epoch
}

// neverWrote reports whether the epoch has shown no write. No disk has one committed, and a replica that
// lost nothing never joined it, so each would have been synced first.
func (s *inquiry) neverWrote(a, b *answer) bool {
	group := s.withOwn(a, b)
	return slices.ContainsFunc(group, func(x *wire.Answer) bool { return x.Whole && s.neverJoined(x) }) &&
		!slices.ContainsFunc(group, func(x *wire.Answer) bool { return !s.neverJoined(x) && x.Marks[s.home].Held != wire.Positions{} })
}

// witnessedTheEnd is keptAllShown, if the spared replica was in touch until the other disks
// end. If those went on without it, it cannot tell them from snapshots.
func (s *inquiry) witnessedTheEnd(a, b *answer) bool {
	group, end := s.withOwn(a, b), s.servedUntil(a, b)
	attended := func(x *wire.Answer) bool { return x.Survivor && x.Attended >= end-silence }
	return s.keptAllShown(a, b) && (slices.ContainsFunc(group, attended) || s.neverWrote(a, b))
}

// servedUntil returns the last time at which the group is known to have been serving.
func (s *inquiry) servedUntil(a, b *answer) stamp.Time {
	return max(s.watermark[s.home], s.describe(0).Ended, a.Ended, b.Ended)
}

func (s *inquiry) hasSurvivor(a, b *answer) bool { return s.id.Survivor || a.Survivor || b.Survivor }

func (s *inquiry) keptDisks(a, b *answer) bool {
	epoch := s.local().epoch
	return epoch != 0 && a.Marks[s.home].Epoch == epoch && b.Marks[s.home].Epoch == epoch
}

// hasOldDisk reports whether some journal is a copy, or its replica is known to have run
// for longer after its end than a loss of power can take. Its peers heard it do so, or a
// watermark shows that two did.
func (s *inquiry) hasOldDisk(a, b *answer) bool {
	group := s.withOwn(a, b)
	behind := 0
	for _, x := range group {
		end := mayHaveRunUntil(x, group)
		if x.Doubts.Copied || slices.ContainsFunc(group, func(y *wire.Answer) bool { return y.Heard[x.Replica] > end }) {
			return true
		}
		if s.watermark[s.home] > end {
			behind++
		}
	}
	return behind > 1
}

func (s *inquiry) heardClosed() (closed [topology.Replicas]stamp.Time) {
	for j := range s.neighbours.peers {
		closed[j] = s.neighbours.peers[j].last.closed
	}
	closed[s.id.Replica] = s.env.Restarts.Outran
	// The time that the node served without this replica is not what its disk lacks.
	if closed[s.id.Replica] != 0 && !s.id.Complete {
		closed[s.id.Replica] -= max(s.env.ReplayedUp-s.history.diskEnd(), 0)
	}
	return closed
}
