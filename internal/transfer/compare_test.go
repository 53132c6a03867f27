package transfer

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/valkey-io/valkey-go"
	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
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

func TestAComparisonTakesNoMissFromASourceThatRestarted(t *testing.T) {
	t.Parallel()
	s, cluster := startSource(t), devtest.Start(t, devtest.Options{Shards: 1, NoRace: true})
	conn, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{cluster.Node("us-east-1").Addr}, ForceSingleClient: true, DisableCache: true})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	id, err := conn.Do(t.Context(), conn.B().ClusterMyid().Build()).ToString()
	ours := &region{opts: Region{Options: client.Options{Addrs: []string{cluster.Node("us-east-1").Addr}}}}
	if _, scanErr := fmt.Sscanf(id, "%8x", &ours.opts.Cluster); err != nil || scanErr != nil {
		t.Fatal(err, scanErr)
	}
	defer ours.hangUp()
	_ = afterAWalk(t, s.url, func(w *walk) error {
		look := func() error { return (&migration{source: w}).look(t.Context(), ours, []*pair{{key: "b"}}) }
		if err := look(); err != nil {
			t.Errorf("before the restart, a miss gave %v", err)
		}
		_ = s.process.Process.Kill() // it is running
		_ = s.process.Wait()         // it reports the signal
		s.start(t)
		hosttest.Eventually(t, "the comparison fails", func() bool {
			err := look() // any other error is that of a dead connection
			if err == nil {
				t.Fatal("the miss was believed")
			}
			return errors.Is(err, errReplaced)
		})
		return nil
	})
}
