package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

func TestRepairGoesOnFromWhatWasSent(t *testing.T) {
	s, out := activeReplica()
	s.env.Tuning.BacklogStep = 100
	peer, l := topology.MakeID(0, 2), &s.origins[1].logs[0]
	for _, step := range []struct {
		what       string
		taken      int
		before     func()
		rewind     bool
		prev, last uint64
	}{
		{what: "the first request", taken: 3, last: 3},
		{what: "one that crossed its answer", taken: 2, prev: 3, last: 5},
		{what: "one with nothing new, whose answer shows any gap", prev: 5, last: 5},
		{what: "one that has missed a run", rewind: true, last: 5},
		{what: "one on a new connection", before: func() { s.LinkUp(peer) }, last: 5},
	} {
		for range step.taken {
			s.intake.take(1, 0, &loggedAt(l.firm+1).Run, 0)
		}
		if out.ships = nil; step.before != nil {
			step.before()
		}
		s.Receive(peer, &wire.Subscribe{Origin: 1, Epoch: firstEpoch, Logs: 1, Rewind: step.rewind})
		if s.Flush(); len(out.ships) != 1 || len(s.streams.subs) != 0 {
			t.Fatalf("%s gets %d answers, and leaves %d subscriptions", step.what, len(out.ships), len(s.streams.subs))
		}
		if run := out.ships[0].Runs[0]; run.Prev != step.prev || run.Last != step.last || uint64(len(run.Entries)) != run.Last-run.Prev {
			t.Errorf("%s gets %d entries in (%d, %d]", step.what, len(run.Entries), run.Prev, run.Last)
		}
	}
}
