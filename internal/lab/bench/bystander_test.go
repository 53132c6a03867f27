package bench

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// failingKey is a store that fails every read of the keys that end so.
type failingKey struct {
	*fake
	suffix string
}

func (f failingKey) Connect([]clusterfile.Node) ([]driver.Cache, error) {
	return []driver.Cache{f}, nil
}

func (f failingKey) Get(ctx context.Context, s *driver.Session, keys []string, snapshot bool) ([][]byte, error) {
	if slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, f.suffix) }) {
		return nil, driver.ErrFinal
	}
	return f.fake.Get(ctx, s, keys, snapshot)
}

func TestBystandersAreReportedApart(t *testing.T) {
	for _, c := range []struct {
		hot, sick, failing     string
		bystanders, areAborted bool
	}{
		{"reads", "", ":fare:0", true, false},
		{"writes", "", ":trend:0", true, false},
		{"reads", "", ":fare:1", true, true},
		{"none", "elsewhere", ":fare:0", true, true},
		{"none", "127.0.0.1", ":fare:0", false, false},
		{"none", "", ":fare:0", false, false},
	} {
		cfg, target := testConfig(), testTarget(nil)
		cfg.Hot, cfg.Near, cfg.Sick, cfg.Verify = c.hot, []string{"127.0.0.1"}, strings.Fields(c.sick), false
		target.Dial = func() (driver.Driver, error) { return failingKey{&fake{}, c.failing}, nil }
		synctest.Test(t, func(t *testing.T) {
			record, err := Run(t.Context(), cfg, target, io.Discard)
			if err != nil {
				t.Fatal(err)
			}
			if s := record.Summary(); s.Aborted == 0 || (s.Of(report.Bystander).Count > 0) != c.bystanders || (s.AbortedBystanders > 0) != c.areAborted {
				t.Errorf("%+v:\n%s", c, s.Text(false))
			}
		})
	}
}
