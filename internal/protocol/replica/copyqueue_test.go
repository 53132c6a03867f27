package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// narrowLink is a lastStep whose link has the room that a test gives it.
type narrowLink struct {
	lastStep
	room int
}

func (o *narrowLink) Room(topology.NodeID) int { return o.room }

func TestARequestIsAnsweredOneStepAtATime(t *testing.T) {
	const steps, stepBytes, firstStep = 5, 32 << 10, 7
	s, _ := activeReplica()
	takeBulk(s, 500)
	out := &narrowLink{}
	s.env.Out = out
	s.Receive(topology.MakeID(1, 1), &wire.Copy{Step: firstStep, Origins: allOrigins, Bytes: stepBytes, Window: steps * stepBytes})
	if out.state != nil || s.env.RepairDue(nil) {
		t.Fatal("a step is sent or due, though the link has no room")
	}
	out.room = 1
	copied := map[string]bool{}
	for i := range uint64(steps) {
		s.env.nextJob(nil).copy.send()
		if out.state.Step != firstStep+i || out.bytes > stepBytes+scanSlack {
			t.Fatalf("turn %d sent step %d, of %d bytes", i, out.state.Step, out.bytes)
		}
		for _, e := range out.state.Entries {
			if copied[string(e.Key)] {
				t.Fatalf("%s came twice", e.Key)
			}
			copied[string(e.Key)] = true
		}
	}
	if s.env.RepairDue(nil) || len(copied) < steps {
		t.Errorf("after the steps that were asked for, %d keys had come, and another is due: %t", len(copied), s.env.RepairDue(nil))
	}
}

// linkTo is an Outbox that hands all that is sent to one replica.
type linkTo struct {
	shipments
	from topology.NodeID
	to   *Replica
}

func (l *linkTo) Send(_ topology.NodeID, _ keyspace.Shard, m wire.Message) { l.to.Receive(l.from, m) }

func TestACopyEndsWhenItsSourceMovesAwayWithTheRequestInHand(t *testing.T) {
	copier, _ := activeReplica()
	source, _ := activeReplica()
	far := topology.MakeID(1, 1)
	copier.env.Out, source.env.Out = &linkTo{from: copier.env.Self, to: source}, &linkTo{from: far, to: copier}
	if copier.copying.beginCopy(far, 1); len(source.env.Repair.held) != 1 {
		t.Fatal("the source holds no request")
	}
	if source.Close(); copier.copying.source != 0 {
		t.Error("the copier still waits for it")
	}
}

// The source has a hundred steps' worth of another region's entries to pass over.
func TestStepsThatBringNothingCostFewRoundTrips(t *testing.T) {
	const stepBytes, steps = 32 << 10, 100
	s, _ := activeReplica()
	for seq := range uint64(steps * stepBytes / skipBytes) {
		s.intake.take(1, 0, &loggedAt(seq+1).Run, 0)
	}
	out := &narrowLink{room: 1}
	s.env.Out = out
	s.Receive(topology.MakeID(1, 1), &wire.Copy{Origins: 1 << s.home, Bytes: stepBytes, Window: farFactor * stepShare * stepBytes})
	for s.env.RepairDue(nil) {
		s.env.SendRepair(nil)
	}
	if out.state.Cursor != 0 {
		t.Errorf("the copy needs another request, after %d steps", out.state.Step+1)
	}
}

func TestAFarCopyGivesWayToAPeerThatHasFinished(t *testing.T) {
	for _, c := range []struct {
		lead   stamp.Time
		cursor uint64
		goesOn bool
	}{
		{stamp.Second / 2, unscanned, true},
		{2 * stamp.Second, unscanned, false},
		{2 * stamp.Second, mvcc.HalfScanned - 1, false},
		{2 * stamp.Second, mvcc.HalfScanned, true},
	} {
		s, _ := activeReplica()
		far := topology.MakeID(1, 1)
		s.env.Tuning.CopyBytes = 1
		s.copying.beginCopy(far, 1)
		s.neighbours.peers[1].progress.Watermark[1], s.neighbours.peers[1].heard = s.watermark[1]+c.lead, s.env.Mono
		s.Receive(far, &wire.State{Step: s.copying.request.Step, Life: 1, Cursor: c.cursor, Records: []wire.KeyRecord{{Key: make([]byte, skipBytes)}}})
		if goesOn := s.copying.source == far; goesOn != c.goesOn {
			t.Errorf("at cursor %d, with a peer %v ahead, the copy goes on: %t", c.cursor, c.lead.Duration(), goesOn)
		}
	}
}

func TestAFinishedFarCopyIsNotFollowedByAnother(t *testing.T) {
	s, _ := activeReplica()
	far, peer := topology.MakeID(1, 1), s.id.Members[1].Node
	s.env.Mono += stamp.Second
	s.env.TickDueAt = s.env.Mono
	s.copying.beginCopy(far, 1)
	s.Receive(peer, &wire.Append{Origin: 1, Epoch: s.origins[1].epoch, Gone: true, Runs: [topology.Replicas]wire.Run{{Prev: 9, Last: 9}}})
	s.Receive(far, &wire.State{Step: s.copying.request.Step, Life: 1, Marks: s.marks()})
	if s.copying.source != 0 {
		t.Errorf("it copies from %v, and does not wait for the direct stream", s.copying.source)
	}
}

func TestActiveReplicasTakeTurnsToCopyFromANeighbour(t *testing.T) {
	first, _ := activeReplica()
	second, _ := activeReplica()
	joiner, _ := activeReplica()
	second.env, joiner.env, joiner.phase = first.env, first.env, wire.Taking
	peer := first.id.Members[1].Node
	for _, s := range []*Replica{joiner, first, second} {
		s.copying.beginCopy(peer, wholeCopy)
	}
	if joiner.copying.askedAt == 0 || first.copying.askedAt == 0 || second.copying.askedAt != 0 {
		t.Fatalf("they asked at %d, %d and %d", joiner.copying.askedAt, first.copying.askedAt, second.copying.askedAt)
	}
	first.Receive(peer, &wire.State{Step: first.copying.request.Step, Life: 1, Marks: first.marks()})
	if second.copying.askedAt == 0 {
		t.Error("the second still waits, though the first has finished")
	}
}

func TestACopyKeepsToItsRate(t *testing.T) {
	const rate, share, stepBytes = 1 << 19, 4 << 20, 32 << 10
	// Its copier is in another region, and so is urgent.
	for backlog, want := range map[bool]int{false: urgency * rate, true: share} {
		s, _ := activeReplica()
		takeBulk(s, 500)
		settleBulk(s, 500)
		out := &narrowLink{room: 1}
		s.env.Out, s.env.Repair.Copies.Rate, s.env.Repair.Share.Rate = out, rate, share
		s.Receive(topology.MakeID(1, 1), &wire.Copy{Step: 1, Origins: allOrigins, Bytes: stepBytes, Window: 100 * share, Backlog: backlog})
		sent := 0
		for range 1000 {
			for s.env.RepairDue(nil) {
				s.env.nextJob(nil).copy.send()
				sent += out.bytes
			}
			s.env.Mono += ms
		}
		if sent < want*9/10 || sent > want*6/5 {
			t.Errorf("with Backlog %v, sent %d bytes in a second, want about %d", backlog, sent, want)
		}
	}
}
