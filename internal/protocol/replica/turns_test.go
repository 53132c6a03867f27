package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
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
	s.env.Out, s.env.SourceCredit = out, 1<<30
	s.Receive(topology.MakeID(1, 1), &wire.Copy{Step: firstStep, Origins: allOrigins, Bytes: stepBytes, More: steps - 1})
	if out.state != nil || s.env.StepDue() {
		t.Fatal("a step is sent or due, though the link has no room")
	}
	out.room = 1
	copied := map[string]bool{}
	for i := range uint64(steps) {
		s.env.SendStep()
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
	if s.env.StepDue() || len(copied) < steps {
		t.Errorf("after the steps that were asked for, %d keys had come, and another is due: %t", len(copied), s.env.StepDue())
	}
}
