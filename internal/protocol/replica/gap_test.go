package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestAGapBelowTheRegionalCutLiftsNoSession(t *testing.T) {
	const cutOffAt = start - 5*stamp.Second
	s, _ := activeReplica()
	s.env.Cut[1] = cutOffAt
	s.watermark = stamp.Vector{start, cutOffAt - ms}
	s.openGap(1, &stamp.Vector{cutOffAt, start - 200*ms})
	peer := &s.peers[1]
	peer.heard, peer.progress.Watermark = start, stamp.Vector{start, cutOffAt}
	read := func(verb wire.Verb) *wire.Reply {
		return s.look(&wire.Request{Verb: verb, Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{start, cutOffAt}, Now: start}, 0)
	}
	for _, verb := range []wire.Verb{wire.Read, wire.Snapshot} {
		if reply := read(verb); reply == nil || reply.Outcome != wire.Elsewhere {
			t.Errorf("verb %v got %+v, though a peer can answer at once", verb, reply)
		}
	}
	peer.progress.Gap = s.gap
	if reply := read(wire.Snapshot); reply.Outcome != wire.Raise {
		t.Errorf("the outcome is %v, though no peer could do better", reply.Outcome)
	}
}
