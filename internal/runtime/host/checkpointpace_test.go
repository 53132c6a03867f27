package host

import "testing"

// Writers take all that they are allowed, before a checkpoint and during it.
func TestTheFastestWritersKeepTheJournalWithinItsBudget(t *testing.T) {
	for _, limit := range []int64{32 << 20, 256 << 20, 64 << 30} {
		for _, percent := range []int64{1, 60, 97} {
			state, budget := limit*percent/100, 3*limit+200<<20
			journal := state
			for !point(1+spread).passed(journal, state, limit) && !nearsBudget(journal, state, budget) {
				journal += weighEveryBytes
			}
			pace := newCheckpointPace(journal, state, budget, 0)
			last := int(state / checkpointStepBytes)
			if peak := journal + state + pace.mark(last); peak > budget || pace.mark(0) <= 0 || !pace.pressed(last, pace.mark(last)) {
				t.Errorf("with %d%% of %d MiB in use, the journal reaches %d of %d MiB", percent, limit>>20, peak>>20, budget>>20)
			}
		}
	}
}
