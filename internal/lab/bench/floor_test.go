package bench

import (
	"context"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/echo"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// echoTarget is a region of four echoes, in this process.
func echoTarget(t *testing.T, d driver.Driver, valueBytes int) Target {
	cluster, listeners := new(clusterfile.File), map[string]net.Listener{}
	for _, name := range []string{"a", "b", "c", "d"} {
		l := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { l.Close() })
		listeners[name], cluster.Nodes = l, append(cluster.Nodes, clusterfile.Node{Name: name, Region: "r", Addr: l.Addr().String()})
	}
	start := func(n clusterfile.Node) (func(), error) {
		ctx, cancel := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			if err := (&echo.Server{Cluster: cluster, Node: n, ValueBytes: valueBytes}).Serve(ctx, listeners[n.Name]); err != nil {
				t.Error(err)
			}
		})
		return func() { cancel(); serving.Wait() }, nil
	}
	return Target{Dial: func() (driver.Driver, error) { return d, nil }, Line: driver.Access{}.Line, Cluster: cluster, StartEcho: start}
}

func TestEchoAnswersTheWholeLoad(t *testing.T) {
	cfg := testConfig()
	cfg.Rate, cfg.Duration, cfg.Warmup, cfg.Timeout, cfg.Verify = 1000, time.Second, 0, 5*time.Second, false
	for _, direct := range []bool{false, true} {
		record, err := Run(t.Context(), cfg, echoTarget(t, &driver.Waypoint{Timeout: cfg.Timeout, Direct: direct}, cfg.ValueSize), io.Discard)
		testutil.NoError(t, err)
		if s := record.Summary(); s.Err() != nil || s.Errors > 0 || s.Reads == 0 || s.Writes == 0 || s.Setup.Store != "echo" {
			t.Errorf("direct is %t:\n%s", direct, s.Text(false))
		}
	}
	cfg.Verify = true
	if _, err := Run(t.Context(), cfg, echoTarget(t, nil, 1), io.Discard); err == nil || !strings.Contains(err.Error(), "--verify") {
		t.Errorf("verifying an echo gave %v", err)
	}
}

func TestLightLoadBesideNodesTakesOneThread(t *testing.T) {
	cfg, target, before := testConfig(), echoTarget(t, &driver.Waypoint{Timeout: 5 * time.Second}, 100), runtime.GOMAXPROCS(0)
	cfg.Rate, cfg.Duration, cfg.Warmup, cfg.Verify, target.FewThreads = 1000, time.Second, 0, false, true
	record := testutil.Must(Run(t.Context(), cfg, target, io.Discard))
	if after := runtime.GOMAXPROCS(0); record.Threads != 1 || after != before {
		t.Errorf("had %d threads, used %d and left %d", before, record.Threads, after)
	}
	if got := threadsFor(73_000, 2); got != 2 {
		t.Errorf("a heavy load gets %d of 2 threads", got)
	}
}
