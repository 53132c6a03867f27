package gateway

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology/topologytest"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Driver is the node that runs a Gateway, and NewDriver makes one. It is set in
// driver_test.go, since a test within this package cannot import package node.
type Driver interface {
	Start(mono, wall stamp.Time, whole bool)
	Advance(mono, wall stamp.Time)
	NextTick() stamp.Time
	Tick()
	SetMap(m *topology.Map)
	Submit(op *Op)
	ExpectReads()
	Gateway() *Gateway
}

var NewDriver func(topology.NodeID, *topology.Map) Driver

// lonely is the gateway of a node that reaches no other, and so refuses every Op in the end.
type lonely struct {
	*Gateway
	node Driver
	mono stamp.Time
}

func newLonely(t *testing.T) *lonely {
	m := topologytest.OneGroup(t)
	l := &lonely{node: NewDriver(m.Regions[0].Nodes[0].ID, m)}
	l.Gateway = l.node.Gateway()
	l.node.Start(0, stamp.Second, false)
	l.tick(0)
	return l
}

// tick ticks when that is next due, and late more.
func (l *lonely) tick(late stamp.Time) {
	l.mono = max(l.mono, l.node.NextTick()) + late
	l.node.Advance(l.mono, stamp.Second+l.mono)
	l.node.Tick()
}

func TestWhenAnOpIsRefused(t *testing.T) {
	const wait = nodeview.ReadWait
	inRounds := func(l *lonely) { l.flushGap, l.env.Tuning.Heartbeat = 16*ms, 20*ms }
	for name, c := range map[string]struct {
		op            Op
		before, after func(*lonely)
		// stallUntil is when the first tick comes.
		stallUntil, want stamp.Time
	}{
		"a read":                         {want: wait},
		"a read that queued":             {op: Op{Waited: 10 * ms}, want: wait - 10*ms},
		"a read that queued for long":    {op: Op{Waited: stamp.Second}, want: leastReadWait},
		"a read in rounds":               {before: inRounds, want: wait - 16*ms},
		"a read before rounds begin":     {after: inRounds, want: wait},
		"a read after a late tick":       {before: func(l *lonely) { l.tick(15 * ms) }, want: wait - 15*ms},
		"a read stalled past its time":   {before: func(l *lonely) { l.tick(stamp.Second) }, stallUntil: 70 * ms, want: 74 * ms},
		"a read stalled up to its limit": {stallUntil: 96 * ms, want: 96 * ms},
		"a read that is late already":    {stallUntil: 200 * ms, want: 200*ms + leastReadWait/2},
		"a write":                        {op: Op{Kind: Set}, want: wait},
		"a write in rounds":              {op: Op{Kind: Set}, before: inRounds, want: wait + writeRounds*16*ms},
		"a stalled write":                {op: Op{Kind: Set}, after: func(l *lonely) { l.tick(200 * ms) }, want: wait + 200*ms},
	} {
		l, op := newLonely(t), &c.op
		if c.before != nil {
			c.before(l)
		}
		began := l.mono
		op.Keys, op.Done = [][]byte{[]byte("key")}, func(*Op) {}
		if l.node.Submit(op); c.after != nil {
			c.after(l)
		}
		if c.stallUntil > 0 {
			l.tick(began + c.stallUntil - l.node.NextTick())
		}
		for op.Err == nil {
			l.tick(0)
		}
		// A deadline just after a tick is put off a little.
		if took := l.mono - began; !op.Refused() || took < c.want || took >= c.want+expireEvery {
			t.Errorf("%s ended after %v with %v, want a refusal after %v", name, took.Duration(), op.Err, c.want.Duration())
		}
	}
}

func TestLatenessIsForgotten(t *testing.T) {
	l := newLonely(t)
	for l.tick(stamp.Second); l.mono < 30*stamp.Second; {
		l.tick(0)
	}
	if got := l.readWait(&Op{}); got < nodeview.ReadWait-ms {
		t.Errorf("long after a stall, a read still gets only %v", got.Duration())
	}
}

// linked returns a lonely node that takes its links for up, with a read under way.
func linked(t *testing.T) (*lonely, *Op) {
	l := newLonely(t)
	for _, p := range l.routes[0] {
		p.up = true
	}
	l.tick(0)
	op := &Op{Done: func(*Op) {}}
	op.started, op.parts = true, []part{{}}
	op.since, op.deadline = l.env.Mono, l.env.Mono+l.readWait(op)
	l.track(op)
	l.bind(op)
	l.startRound(op, wire.Snapshot)
	l.Proceed()
	return l, op
}

func TestAReadIsRefusedOnlyIfItIsNotOnItsWay(t *testing.T) {
	for name, c := range map[string]struct {
		// queued says that the replica answers earlier requests, and trip how long those take.
		queued     bool
		trip, want stamp.Time
	}{
		"no replica is in touch":          {want: nodeview.ReadWait},
		"a long queue among idle nodes":   {queued: true, want: nodeview.ReadWait},
		"a long queue among busy nodes":   {queued: true, trip: 10 * ms, want: nodeview.ReadWait + queueStages*10*ms},
		"a queue that never ends":         {queued: true, trip: maxTrip, want: nodeview.ReadWait + maxQueueing},
		"no replica among the busy nodes": {trip: 7 * ms, want: nodeview.ReadWait},
	} {
		l, op := linked(t)
		for op.Err == nil {
			if to := op.parts[0].to; c.queued {
				l.hear(to)
				to.lastTrip = l.env.Mono - op.since
			}
			l.flushGap = min(c.trip, ms)
			l.trips.mean, l.trips.sum, l.trips.count = c.trip, c.trip, 1
			l.tick(0)
		}
		if took := l.env.Mono - op.since; took < c.want || took >= c.want+expireEvery {
			t.Errorf("%s: refused after %v, want %v", name, took.Duration(), c.want.Duration())
		}
		if !strings.Contains(op.Err.Error(), "shard 0") {
			t.Errorf("%s: %q does not name the group", name, op.Err)
		}
	}
}

func TestARetakenSnapshotKeepsTheTimeThatItHasWaited(t *testing.T) {
	l, op := linked(t)
	l.noteHeld(op, &op.parts[0])
	for op.Err == nil {
		p := &op.parts[0]
		l.hear(p.to)
		p.to.lastTrip = l.env.Mono - op.since
		l.flushGap, l.trips.mean, l.trips.sum, l.trips.count = ms, 10*ms, 10*ms, 1
		if l.env.Mono-p.firstAt >= 60*ms {
			l.onReply(p.to, &wire.Reply{ID: op.partID(0), Outcome: wire.Raise, Now: op.request.Now + 1})
			l.Proceed()
		}
		l.tick(0)
	}
	if took := l.env.Mono - op.since; l.counts.SnapshotRetries == 0 || took > readLimit {
		t.Errorf("refused after %v and %d retakes", took.Duration(), l.counts.SnapshotRetries)
	}
}
