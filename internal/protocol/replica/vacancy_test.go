package replica

import (
	"math"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestAPrefixThatWasEvictedIsVacantOnlyOnceTheJournalHasNoneOfIt(t *testing.T) {
	s, _ := activeReplica()
	s.intake.admit(remoteEntry(start, 0, 3))
	evictAll(t, s)
	s.env.Counters.Evictions++
	s.current, s.watermark[s.home], s.purged = true, start, start+2*s.env.Tuning.Grace
	s.env.Scopes = &topology.Scopes{Change: topology.Scope{Prefix: "fare"}}
	s.checkpoint.BeginCheckpoint() // it may have passed the value before its eviction
	s.vacancy.SeekKeys(math.MaxInt)
	for _, want := range []Vacancy{Looking, Vacant} {
		if s.vacancy.CheckpointKept(); s.vacancy.Vacancy() != want || s.vacancy.WantsCheckpoint() != (want == Looking) {
			t.Errorf("the finding is %d, not %d, and a checkpoint is wanted: %v", s.vacancy.Vacancy(), want, s.vacancy.WantsCheckpoint())
		}
		s.checkpoint.BeginCheckpoint()
	}
}
