package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/replica"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestDeadlinesAllowForTheNodesOwnStalls(t *testing.T) {
	for _, c := range []struct {
		name        string
		op          Op
		stall, want stamp.Time
	}{
		{"a write", Op{Kind: Set}, 0, replica.ReadWait},
		{"a stalled write", Op{Kind: Set}, 200 * ms, 200*ms + replica.ReadWait},
		{"a read that can keep its promise", Op{Kind: Get}, 92 * ms, 96 * ms},
		{"a read that is late already", Op{Kind: Get}, 200 * ms, 204*ms + rescueAfter},
	} {
		n, op := &Node{}, &c.op
		n.env.Tuning = DefaultTuning()
		op.started, op.deadline, op.Done = true, replica.ReadWait, func(*Op) {}
		n.track(op)
		for stall := c.stall; n.inFlight > 0; stall = 0 {
			n.tickAt = n.env.Mono + n.env.Tuning.Heartbeat
			n.env.Mono = n.tickAt + stall
			n.tickForwarding()
		}
		if op.Err == nil || n.env.Mono != c.want {
			t.Errorf("%s ended at %v with %v, want a refusal at %v", c.name, n.env.Mono, op.Err, c.want)
		}
	}
}
