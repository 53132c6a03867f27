package bench

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// overlap runs twice on one sound store, the second time while the first is under way, and counts the wrong answers.
func overlap(t *testing.T, cfg Config) (wrong int) {
	synctest.Test(t, func(t *testing.T) {
		target := testTarget(&fake{})
		var counts [2]int
		var runs sync.WaitGroup
		for i := range counts {
			runs.Go(func() {
				time.Sleep(time.Duration(i) * cfg.Duration / 2)
				record, err := Run(t.Context(), cfg, target, io.Discard)
				if err != nil {
					t.Error(err)
					return
				}
				counts[i] = int(record.Summary().Wrong + record.Verdict.Bad)
			})
		}
		runs.Wait()
		wrong = counts[0] + counts[1]
	})
	return wrong
}

func TestRunsThatPreloadTheirOwnFaresMayOverlap(t *testing.T) {
	if wrong := overlap(t, testConfig()); wrong != 0 {
		t.Errorf("%d answers were wrong", wrong)
	}
}

func TestRunsThatShareFaresMayOverlap(t *testing.T) {
	cfg := testConfig()
	cfg.Preload, cfg.Verify = 0, true
	if wrong := overlap(t, cfg); wrong != 0 {
		t.Errorf("%d answers were wrong", wrong)
	}
}
