package bench

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// limited serves one key at a time, at a fixed pace.
type limited struct {
	*fake
	perKey time.Duration
	turn   chan struct{}
}

func (l limited) Connect([]clusterfile.Node) ([]driver.Cache, error) { return []driver.Cache{l}, nil }

func (l limited) Get(ctx context.Context, s *driver.Session, keys []string, snapshot bool) ([][]byte, error) {
	l.turn <- struct{}{}
	time.Sleep(time.Duration(len(keys)) * l.perKey)
	<-l.turn
	return l.fake.Get(ctx, s, keys, snapshot)
}

func TestFindPeak(t *testing.T) {
	const readsPerSecond = 2500
	for _, from := range []float64{1000, 5000} {
		synctest.Test(t, func(t *testing.T) {
			cfg, target := testConfig(), testTarget(nil)
			cfg.Rate, cfg.Duration, cfg.Verify = from, 3*time.Second, false
			store := limited{&fake{}, time.Second / readsPerSecond, make(chan struct{}, 1)}
			target.Dial = func() (driver.Driver, error) { return store, nil }
			record, err := FindPeak(t.Context(), cfg, target, time.Second, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			if peak := record.Setup.Rate; peak < 0.7*readsPerSecond || peak > 1.15*readsPerSecond {
				t.Errorf("from %.0f: peak of %.0f for a store that reads %d a second", from, peak, readsPerSecond)
			}
		})
	}
}
