package sim

import (
	"runtime"
	"strings"
	"testing"
)

func TestSchedules(t *testing.T) {
	const seeds = 800
	counts := map[string]int64{}
	for result := range Many(1, seeds, runtime.GOMAXPROCS(0), Options{}) {
		if result.Err != nil {
			t.Errorf("%v\nreplay: %s", result.Err, result.Replay())
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	if err := CheckLateness(counts); err != nil {
		t.Error(err)
	}
	// A simulator that no longer reaches these paths would pass for no reason.
	for _, what := range []string{
		"reads checked", "writes acknowledged", "refused: TRYAGAIN", "refused: LOST", "late copies", "views joined", "reads answered at a glance",
		"moves completed", "checkpoints completed", "fault: empty disk", "fault: region added", "fault: crossed takeovers",
		"schedules: outage", "schedules: partition", "node: repairs", "node: state copies", "node: snapshot retries",
		"refused: OOM", "node: evictions", "fault: region retired", "rounds begun", "rounds ended", "forged tokens", "values found secure",
		"pins", "marks resolved", "stamps", "writes with a message's ID", "fault: crash", "restarts that kept the memory",
		"images written", "images loaded",
	} {
		if counts[what] == 0 {
			t.Errorf("%d schedules had no %q", seeds, what)
		}
	}
}

func TestASeedFixesItsRun(t *testing.T) {
	for plain := range Many(0, 20, 4, Options{}) {
		var trace strings.Builder
		seed := plain.Seed
		traced := Run(seed, Options{Trace: &trace})
		if plain.Digest != traced.Digest || plain.Digest == 0 || trace.Len() == 0 {
			t.Errorf("seed %d sent %08x, and %08x with a trace of %d bytes", seed, plain.Digest, traced.Digest, trace.Len())
		}
	}
}

// These are rarer than TestSchedules can find. A change of timing may make a seed
// tell another story, and then it only passes.
func TestSchedulesThatOnceFailed(t *testing.T) {
	for story, seeds := range map[string][]uint64{
		"a request for a third seat's entries is dropped unanswered": {5317927, 6015618, 7161804},
		"a node in rounds never asks a second seat":                  {5300504, 5321750},
		"a carrier's word that its logs are gone is ignored":         {5028196, 5313466},
		"a broken checkpoint holds a retired region's last write":    {50036468},
	} {
		for _, seed := range seeds {
			if result := Run(seed, Options{}); result.Err != nil {
				t.Errorf("%s: %v\nreplay: %s", story, result.Err, result.Replay())
			}
		}
	}
}

// Only a few seeds in a thousand plan such a run, so the others are skipped.
func TestSchedulesReachTheOperatorsWaits(t *testing.T) {
	for what, scenario := range map[string]Scenario{
		"nodes that waited for witnesses throughout a cut": Disaster,
		"losses accepted after a retirement":               Chaos,
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			var played, reached uint64
			for seed := uint64(1); reached < *storySeeds; seed++ {
				if w := newWorld(seed, Options{}); !w.outlastsAWait || w.scenario != scenario || len(w.nodes) == 1 {
					continue
				}
				result := Run(seed, Options{})
				if result.Err != nil {
					t.Errorf("%v\nreplay: %s", result.Err, result.Replay())
				}
				played, reached = played+1, reached+uint64(min(result.Counts[what], 1))
				if played > 20**storySeeds {
					t.Fatalf("only %d of %d schedules had any", reached, played)
				}
			}
			t.Logf("%d of %d schedules had some", reached, played)
		})
	}
}
