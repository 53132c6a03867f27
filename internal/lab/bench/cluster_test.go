package bench

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/wide"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestOnRealServers(t *testing.T) {
	c := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3})
	path := filepath.Join(filepath.Dir(c.Node("us-east-1").Dir), clusterfile.Name)
	cfg := testConfig()
	cfg.Rate, cfg.Duration, cfg.Warmup, cfg.Timeout = 1000, 2*time.Second, 0, 5*time.Second
	var pause, cut Fault
	if err := errors.Join(pause.UnmarshalText([]byte("at=500ms pause us-east-1 for 500ms")), cut.UnmarshalText([]byte("at=1ms cut us-east for 4s"))); err != nil {
		t.Fatal(err)
	}

	for _, tc := range []struct {
		driver    driver.Driver
		faults    []Fault
		dropToken bool
		seed      uint64
	}{
		{driver: &driver.Waypoint{Timeout: cfg.Timeout}, faults: []Fault{pause}},
		{driver: &driver.Waypoint{Timeout: cfg.Timeout, Direct: true}, dropToken: true},
		{driver: &driver.Waypoint{Timeout: cfg.Timeout, Direct: true}, dropToken: true, faults: []Fault{cut}, seed: 38}, // two of its bookings cross the cut
		{driver: &driver.Unpipelined{Direct: true}},
	} {
		cfg.Fault, cfg.DropToken, cfg.Seed = tc.faults, tc.dropToken, cmp.Or(tc.seed, testConfig().Seed)
		target := Target{Dial: func() (driver.Driver, error) { return tc.driver, nil }, Line: driver.Access{}.Line, Cluster: c.File(), Path: path}
		record, err := Run(t.Context(), cfg, target, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		s := record.Summary()
		stale := s.Notes[truth.Stale].Count+s.Notes[truth.FalseMiss].Count > 0
		byChance := tc.dropToken && tc.faults == nil // on a busy machine, replication can outrun every booking
		if s.Err() != nil || s.Aborted > 0 || stale != tc.dropToken && !byChance || len(s.Windows) != len(tc.faults) || s.Servers != 6 {
			t.Errorf("with faults %v:\n%s", tc.faults, s.Text(true))
		}
		if n := s.Nodes; n == nil || n.Bytes.Mean == 0 || n.StoreBytesPerKey == 0 || n.ReplicationLag.Highest == 0 || s.BookingRoundTrips == 0 {
			t.Errorf("want the servers' own figures:\n%s", s.Text(true))
		}
	}

	crowded := cfg
	crowded.Duration, crowded.Fault = 4*time.Second, make([]Fault, 1)
	if err := errors.Join(crowded.Fault[0].UnmarshalText([]byte("at=1s wipe us-west-2")), crowded.Crowd.UnmarshalText([]byte("at=1s 100 us-west-2"))); err != nil {
		t.Fatal(err)
	}
	dial := func() driver.Driver { return &driver.Waypoint{Timeout: cfg.Timeout} }
	target := Target{Dial: func() (driver.Driver, error) { return dial(), nil }, DialNearest: dial, Line: driver.Access{}.Line, Cluster: c.File(), Path: path}
	record := testutil.Must(Run(t.Context(), crowded, target, io.Discard))
	for s := record.Summary(); s.Err() == nil && s.Crowd.Moved == 0 && crowded.Duration < 30*time.Second; s = record.Summary() {
		t.Logf("a run of %v ended before the wiped node had started", crowded.Duration)
		testutil.NoError(t, c.WaitReady(t.Context(), "us-west-2"))
		crowded.Duration *= 2
		record = testutil.Must(Run(t.Context(), crowded, target, io.Discard))
	}
	if s := record.Summary(); s.Err() != nil || s.Crowd.Moved != 100 || s.Crowd.Read.Count != 100*readsAfterMoving || s.Crowd.FirstMove < 1 {
		t.Errorf("want a crowd moved onto the wiped node:\n%s", s.Text(true))
	}

	// A case has time for one call on each connection, which a busy machine may refuse for the last one's backlog.
	small := wide.Config{Keys: 100, Duration: 10 * time.Millisecond, Only: regexp.MustCompile(` (1|10)x100B (1|10|64) `)}
	succeeded := map[string]bool{}
	testutil.Eventually(t, "every case has had a call that succeeded", func() bool {
		cases, refused := 0, false
		err := wide.Run(t.Context(), small, c.Node("us-east-1").Addr, driver.Access{}, func(r wide.Result) {
			if cases++; r.Latency.Count > 0 {
				succeeded[r.Case] = true
				return
			}
			if regexp.MustCompile(`^TIMEOUT|^TRYAGAIN|i/o timeout$`).MatchString(r.FirstError) {
				t.Log(r)
				refused = refused || !succeeded[r.Case]
			} else {
				t.Errorf("no call succeeded: %v", r)
			}
		})
		if err != nil || cases == 0 {
			t.Fatalf("after %d cases: %v", cases, err)
		}
		return !refused
	})
}
