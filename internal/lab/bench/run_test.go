package bench

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

func testConfig() Config {
	return Config{
		FeedRate: 25,
		Rate:     4000, Duration: 8 * time.Second, Warmup: time.Second, Keys: 500, Preload: 250, ValueSize: 100, Seed: 1,
		Hot: "none", Verify: true, Timeout: time.Second, MaxSessions: 5000,
	}
}

func testTarget(f *fake) Target {
	return Target{Dial: func() (driver.Driver, error) { return f, nil }, Cluster: &clusterfile.File{
		Nodes: []clusterfile.Node{{Name: "e", Region: "east", Addr: "127.0.0.1:1", PID: -1}, {Name: "w", Region: "west", Addr: "127.0.0.1:1", PID: -1}},
		RTTms: map[string]map[string]float64{"east": {"west": 80}},
	}}
}

// runFake runs in fake time.
func runFake(t *testing.T, cfg Config, f *fake) (s *report.Summary) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		record, err := Run(t.Context(), cfg, testTarget(f), io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		s = record.Summary()
	})
	return s
}

func TestSoundStorePasses(t *testing.T) {
	for _, hot := range []string{"none", "reads", "writes"} {
		cfg := testConfig()
		cfg.Hot, cfg.FaultAt = hot, []time.Duration{3 * time.Second}
		s := runFake(t, cfg, &fake{flaky: true})
		if s.Err() != nil || s.Aborted > 0 || s.Errors == 0 || s.Verdict.Keys < 250 {
			t.Fatalf("want retried writes and no failure:\n%s", s.Text(true))
		}
		if ratio := float64(s.Reads) / float64(s.Writes); math.Abs(ratio-10) > 1 || math.Abs(s.OpsPerSecond/cfg.Rate-1) > 0.1 {
			t.Errorf("hot %s: %.1f reads a write at %.0f a second", hot, ratio, s.OpsPerSecond)
		}
		if s.AroundFaults.Seconds != 5 || s.BeforeFaults.Seconds != 2 || s.Of(report.VisibleNear).Count == 0 || s.Of(report.VisibleFar).Count == 0 {
			t.Errorf("want a fault window and probes:\n%s", s.Text(false))
		}
	}
}

func TestFlawsAreFound(t *testing.T) {
	for flaw, kind := range map[flaw]string{
		readsLeaveToken: truth.Stale, tornSnapshots: truth.Torn, ignoresDeletes: truth.Undeleted, flipsBits: truth.Corrupt, losesWrites: truth.FalseMiss,
	} {
		s := runFake(t, testConfig(), &fake{flaw: flaw})
		if s.Notes[kind].Count == 0 || s.Err() == nil || flaw == losesWrites && s.Verdict.Bad == 0 {
			t.Errorf("want a %s:\n%s", kind, s.Text(false))
		}
	}
}

func TestDroppedTokenReadsStale(t *testing.T) {
	cfg := testConfig()
	cfg.DropToken = true
	if s := runFake(t, cfg, &fake{}); s.Notes[truth.Stale].Count == 0 || s.Err() != nil {
		t.Errorf("want stale reads and success:\n%s", s.Text(false))
	}
}

func TestOverloadIsShed(t *testing.T) {
	cfg := testConfig()
	cfg.MaxSessions = 5
	if s := runFake(t, cfg, &fake{}); s.ShedBookings == 0 || s.ShedOther == 0 {
		t.Errorf("want shed load:\n%s", s.Text(false))
	}
}

func TestLateGeneratorShedsWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := testConfig()
		cfg.Start = time.Now().Unix() - 2
		record, err := Run(t.Context(), cfg, testTarget(&fake{}), io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		s := record.Summary()
		if missed, later := s.Timeline[1], s.Timeline[3]; s.Err() != nil || missed.Ops > 0 || missed.Shed == 0 || later.Ops == 0 || later.Shed > 0 {
			t.Errorf("want two seconds shed:\n%s", s.Text(true))
		}
		if _, err := Run(t.Context(), cfg, testTarget(&fake{}), io.Discard); err == nil {
			t.Error("joined a run that was over")
		}
	})
}

func TestGeneratorsShareAPreloadEvenly(t *testing.T) {
	cfg, store := testConfig(), &fake{}
	cfg.Rate, cfg.Duration, cfg.Keys, cfg.Preload = 1, 0, 3000, -1
	cfg.Generators = append(slices.Repeat([]Peer{{Region: "east"}}, 29), Peer{Region: "west"})
	synctest.Test(t, func(t *testing.T) {
		for cfg.Index = range cfg.Generators {
			if _, err := Run(t.Context(), cfg, testTarget(store), io.Discard); err != nil {
				t.Fatal(err)
			}
			if want := 100 * (cfg.Index + 1); len(store.keys) != want || store.landed != want {
				t.Fatalf("%d writes of %d keys after generator %d, want %d", store.landed, len(store.keys), cfg.Index, want)
			}
		}
	})
}

// slowWrites takes long over each write, but any number at once.
type slowWrites struct{ *fake }

func (f slowWrites) Connect([]clusterfile.Node) ([]driver.Cache, error) {
	return []driver.Cache{f}, nil
}

func (f slowWrites) Put(ctx context.Context, s *driver.Session, key string, value []byte, ttl time.Duration) error {
	time.Sleep(150 * time.Millisecond)
	return f.fake.Put(ctx, s, key, value, ttl)
}

func TestSlowWritesDoNotThrottleAPreload(t *testing.T) {
	cfg, store := testConfig(), slowWrites{&fake{}}
	cfg.Duration, cfg.Keys, cfg.Preload = 0, 10000, -1
	target := testTarget(nil)
	target.Dial = func() (driver.Driver, error) { return store, nil }
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, err := Run(t.Context(), cfg, target, io.Discard); err != nil || store.landed != cfg.Keys || time.Since(began) > 5*time.Second {
			t.Errorf("%d writes took %v, error %v", store.landed, time.Since(began), err)
		}
	})
}

func TestGeneratorsHandOverAndMerge(t *testing.T) { runOnThreeGenerators(t, testConfig(), &fake{}) }

func TestRoamingHopsAreMadeAndCheckedOnOtherHosts(t *testing.T) {
	cfg := testConfig()
	cfg.Roam = true
	runOnThreeGenerators(t, cfg, &fake{})
	// With a store for each generator, a booking that changes its host misses its cart.
	s := runGenerators(t, cfg, []string{"east", "east"}, func() *fake { return &fake{} }).Summary()
	if bookings := s.Of(report.Booking).Count; bookings == 0 || s.Wrong < bookings {
		t.Errorf("want a wrong answer for each booking:\n%s", s.Text(false))
	}
}

func runOnThreeGenerators(t *testing.T, cfg Config, store *fake) {
	s := runGenerators(t, cfg, []string{"east", "west", "west"}, func() *fake { return store }).Summary()
	if s.Err() != nil || s.Of(report.BookingMoved).Count == 0 || s.LostHandoffs > 0 || s.GeneratorsHeard != 3 {
		t.Errorf("want bookings finished by another generator:\n%s", s.Text(false))
	}
}

// runGenerators runs one in each of the regions, and merges their records.
func runGenerators(t *testing.T, cfg Config, regions []string, store func() *fake) *report.Record {
	cfg.Rate, cfg.Duration, cfg.Warmup, cfg.Preload, cfg.Start = 20000, 2*time.Second, 0, 0, time.Now().Unix()+3
	for _, region := range regions {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		cfg.Generators = append(cfg.Generators, Peer{region, l.Addr().String()})
		l.Close()
	}
	records := make([]*report.Record, len(cfg.Generators))
	var wg sync.WaitGroup
	for i := range records {
		cfg, target := cfg, testTarget(store())
		cfg.Index = i
		wg.Go(func() {
			record, err := Run(t.Context(), cfg, target, io.Discard)
			if err != nil {
				t.Error(err)
			}
			path := filepath.Join(t.TempDir(), []string{"record.json", "record.json.gz"}[i%2])
			if err := record.Save(path); err != nil {
				t.Error(err)
			}
			if records[i], err = report.Load(path); err != nil {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); t.Failed() {
		t.FailNow()
	}
	all, err := report.Merge(records...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := report.Merge(records[0], records[0]); err == nil {
		t.Error("merged one record with itself")
	}
	return all
}

func TestZipfFollowsTheLaw(t *testing.T) {
	const n, draws = 1000, 500_000
	z, rng, counts, total := newZipf(n), rand.New(rand.NewPCG(1, 1)), make([]float64, n), 0.0
	for range draws {
		counts[z.draw(rng)]++
	}
	for rank := range n {
		total += math.Pow(float64(rank+1), -zipfExponent)
	}
	for rank := range 10 {
		if want := draws * math.Pow(float64(rank+1), -zipfExponent) / total; math.Abs(counts[rank]/want-1) > 0.05 {
			t.Errorf("rank %d drawn %.0f times, want %.0f", rank, counts[rank], want)
		}
	}
}

func TestFaultSyntax(t *testing.T) {
	var f Fault
	if err := f.UnmarshalText([]byte("at=20s pause us-east-1 for 2s")); err != nil || f.At != 20*time.Second || f.For != 2*time.Second ||
		f.Do.String() != "pause us-east-1" || f.Undo.String() != "resume us-east-1" {
		t.Errorf("got %+v, %v", f, err)
	}
	for _, bad := range []string{"", "at=1s", "pause a", "at=x pause a", "at=1s pause a for ever", "at=1s melt a", "at=1s wipe a for 1s"} {
		if new(Fault).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func TestCrowdSyntax(t *testing.T) {
	var c Crowd
	if err := c.UnmarshalText([]byte("at=20s 100 a,b c")); err != nil || c.At != 20*time.Second || c.Sessions != 100 || len(c.Onto) != 3 {
		t.Errorf("got %+v, %v", c, err)
	}
	for _, bad := range []string{"", "at=1s 10", "1s 10 a", "at=x 10 a", "at=1s 0 a", "at=1s a b"} {
		if new(Crowd).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}
