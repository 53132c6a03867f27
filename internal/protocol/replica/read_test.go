package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Another shard may show a write from after what region 1 recovered. A view of
// this one must not be joined with that, since it would there be LOST or a miss.
func TestAViewHoldsOnlyAsFarAsWasRecovered(t *testing.T) {
	loss := wire.Loss{At: start - 100*ms, Recovered: start - 500*ms}
	s, _ := activeReplica()
	s.watermark = stamp.Vector{start, start}
	s.gate.NoteLoss(1, loss)
	for era, want := range map[stamp.Time]stamp.Time{0: loss.Recovered, loss.At: loss.Recovered} {
		req := &wire.Request{Verb: wire.Snapshot, Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{start, loss.Recovered - ms}, Now: start, Era: era}
		if reply := s.reads.look(req); reply.Outcome != wire.OK || reply.Until[1] != want {
			t.Errorf("in era %d, the outcome is %v and the view holds until %d, want %d", era, reply.Outcome, reply.Until[1], want)
		}
	}
}
