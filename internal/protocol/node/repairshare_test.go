package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// A grant of zero means no limit, and a link comes up just as its backlog is to leave.
func TestEveryPingOnANewLinkHasAGrant(t *testing.T) {
	l, far := newLonely(t), topology.MakeID(1, 1)
	l.LinkUp(far)
	var reader wire.Reader
	pings := 0
	for frames := l.peer(far).out.Take(); len(frames) > 0; {
		_, m, rest, err := reader.Next(frames)
		if err != nil {
			t.Fatal(err)
		}
		if ping, ok := m.(*wire.Ping); ok {
			if pings++; ping.Grant == 0 {
				t.Errorf("ping %d lifts the limit on repair", pings)
			}
		}
		frames = rest
	}
	if pings == 0 {
		t.Error("no ping was sent")
	}
}
