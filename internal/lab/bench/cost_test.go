package bench

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// instant is a map that answers at once.
type instant struct {
	*fake
	values *sync.Map
}

func (m instant) Snapshots() bool                                    { return false }
func (m instant) Connect([]clusterfile.Node) ([]driver.Cache, error) { return []driver.Cache{m}, nil }

func (m instant) Get(_ context.Context, _ *driver.Session, keys []string, _ bool) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		value, _ := m.values.Load(key)
		values[i], _ = value.([]byte)
	}
	return values, nil
}

func (m instant) Put(_ context.Context, _ *driver.Session, key string, value []byte, _ time.Duration) error {
	m.values.Store(key, bytes.Clone(value))
	return nil
}

// BenchmarkGenerator gives the CPU that making and checking an operation takes,
// with no client and no network.
func BenchmarkGenerator(b *testing.B) {
	cfg, target := testConfig(), testTarget(nil)
	cfg.Rate, cfg.Duration, cfg.Keys, cfg.ValueSize, cfg.Verify, cfg.MaxSessions = 400_000, 3*time.Second, 100_000, 300, false, 50_000
	for b.Loop() {
		target.Dial = func() (driver.Driver, error) { return instant{&fake{}, new(sync.Map)}, nil }
		record, err := Run(b.Context(), cfg, target, io.Discard)
		if err != nil {
			b.Fatal(err)
		}
		s := record.Summary()
		b.ReportMetric(s.GeneratorCPU*1e6/float64(s.Reads+s.Writes), "CPU-µs/operation")
		b.ReportMetric(s.OpsPerSecond, "operations/s")
	}
}
