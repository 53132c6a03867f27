package transfer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
)

func TestRowsOutlastsAPageThatComesAfterItsLoopHasEnded(t *testing.T) {
	pages := 0
	for _, err := range Rows(func(sink Sink) error { return errors.Join(sink([]Row{{}}), sink([]Row{{}})) }) {
		if pages++; err == nil {
			break
		}
	}
	if pages != 1 {
		t.Errorf("%d rows came", pages)
	}
}

// afterAWalk calls then with a walk that has visited every primary.
func afterAWalk(t *testing.T, url string, then func(*walk) error) error {
	w := &walk{Source: Source{URL: url, Match: "*", Warn: func(string) {}}, now: time.Now}
	return w.connected(func() error {
		if err := w.each(t.Context(), visitNothing); err != nil {
			t.Fatal(err)
		}
		return then(w)
	})
}

func visitNothing(context.Context, *primary) error { return nil }

func TestAPrimaryThatFailedOverAfterItsWalkReportsNoMiss(t *testing.T) {
	t.Parallel()
	servers := startCluster(t)
	err := afterAWalk(t, servers[0].url, func(w *walk) error {
		servers[2].Expect("CLUSTER FAILOVER", "+OK")
		hosttest.Eventually(t, "the shard fails over", func() bool { return servers[0].says("role:slave", "INFO") })
		return w.primaryOf("b").readAll(t.Context(), []Row{{Key: "b"}}, func([]Row) error { return nil })
	})
	if !errors.Is(err, errSlotsMoved) {
		t.Errorf("the read ended with %v", err)
	}
}

func TestASourceThatRestartedAfterItsWalkReportsNoMiss(t *testing.T) {
	t.Parallel()
	s := startSource(t)
	_ = afterAWalk(t, s.url, func(w *walk) error {
		_ = s.process.Process.Kill() // it is running
		_ = s.process.Wait()         // it reports the signal
		s.start(t)
		hosttest.Eventually(t, "a miss is doubted", func() bool { return errors.Is(w.primaryOf("b").vouch(t.Context()), errReplaced) })
		hosttest.Eventually(t, "a second walk is refused", func() bool { return errors.Is(w.each(t.Context(), visitNothing), errReplaced) })
		return nil
	})
}
