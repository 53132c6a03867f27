package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology/topologytest"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

func TestAnEchoTimesAPeerBetweenPings(t *testing.T) {
	m := topologytest.OneGroup(t)
	var nodes [2]*Node
	for i := range nodes {
		nodes[i] = New(Config{ID: m.Regions[0].Nodes[i].ID, Map: m, Arenas: slab.Arenas{slab.NewOnHeap()}}, noLinks{})
		nodes[i].Start(0, stamp.Second, false)
		nodes[i].LinkUp(m.Regions[0].Nodes[1-i].ID)
	}
	asker, other := nodes[0], nodes[1]
	to, back := asker.peer(other.env.Self), other.peer(asker.env.Self)
	// pass delivers what a peer is due, and returns its first message.
	pass := func(p *peer, from, into *Node) wire.Message {
		frames := p.out.Take()
		_, first, _, err := new(wire.Reader).Next(frames)
		if err == nil {
			err = into.Receive(from.env.Self, frames)
		}
		if err != nil {
			t.Fatal(err)
		}
		return first
	}
	to.out.Take()
	back.out.Take()

	asker.Advance(10*ms, stamp.Second+10*ms)
	asker.sound(to)
	if _, echo := pass(to, asker, other).(*wire.Echo); !echo {
		t.Error("a ping followed the last at once")
	}
	asker.Advance(13*ms, stamp.Second+13*ms)
	if pass(back, other, asker); to.pingTimes.Count != 1 || to.pingTimes.Sum != 3*ms || to.out.Len() > 0 {
		t.Errorf("the answer gave %+v, and drew %d bytes more", to.pingTimes, to.out.Len())
	}

	asker.Advance(clock.Interval, stamp.Second+clock.Interval)
	asker.sound(to)
	if _, ping := pass(to, asker, other).(*wire.Ping); !ping {
		t.Error("the peer goes without news")
	}
}
