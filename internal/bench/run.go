package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/bench/report"
	"github.com/waypoint-cache/waypoint/internal/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/clusterfile"
)

// Target is the cluster under load.
type Target struct {
	Dial   func() (driver.Driver, error)
	Access driver.Access
	// Line opens a connection for watching a server. If it is nil, none is watched.
	Line    func(addr string) *driver.Line
	Cluster *clusterfile.File
	// Path is the cluster file. Faults go to the dev cluster in its directory.
	Path string
}

// generator is one process's part in a run.
type generator struct {
	cfg           Config
	target        Target
	driver        driver.Driver
	progress      io.Writer
	fail          context.CancelCauseFunc
	setup         report.Setup
	mix           mix
	names         keyNames
	fares, trends zipf
	checker       truth.Checker
	regions, own  []*region
	meter         *meter
	ledger        *ledger // nil unless verifying
	born          time.Time
	crew          crew
}

// Run preloads, puts the load on the target and returns what it measured, or nil
// for a run of no duration. It writes a line to progress every second.
func Run(ctx context.Context, cfg Config, target Target, progress io.Writer) (*report.Record, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	g := newGenerator(cfg, target, progress, fail)
	var err error
	if g.driver, err = target.Dial(); err != nil {
		return nil, err
	}
	defer g.driver.Close()
	if err := g.findRegions(); err != nil {
		return nil, err
	}
	feeds := g.ownFeeds()
	if g.cfg.Preload > 0 {
		fmt.Fprintf(progress, "preloading %d fares with seed %d\n", g.cfg.Preload, g.cfg.Seed)
		if err := g.preload(ctx, feeds); err != nil {
			return nil, err
		}
	}
	if cfg.Duration == 0 {
		return nil, nil
	}
	defer runtime.KeepAlive(ballast(cfg.Rate*g.share(), cfg.ValueSize))
	if err := g.schedule(); err != nil {
		return nil, err
	}
	x, err := g.openExchange()
	if err != nil {
		return nil, err
	}
	g.load(ctx, feeds)
	x.close(2 * cfg.Timeout)
	if cfg.Verify && ctx.Err() == nil {
		fmt.Fprintln(progress, "comparing every region")
		if err := g.verify(ctx, feeds); err != nil {
			return nil, err
		}
	}
	g.meter.record.TokenBytes = g.meter.tokenBytes()
	return &g.meter.record, context.Cause(ctx)
}

func newGenerator(cfg Config, target Target, progress io.Writer, fail context.CancelCauseFunc) *generator {
	if cfg.Seed == 0 {
		cfg.Seed = 1 + uint64(rand.Uint32())
	}
	if cfg.Preload < 0 {
		cfg.Preload = cfg.Keys
	}
	run := uint32(cfg.Start)
	if run == 0 {
		run = rand.Uint32()
	}
	g := &generator{
		cfg: cfg, target: target, progress: progress, fail: fail, born: time.Now(),
		mix: newMix(cfg.Rate, cfg.Hot), names: newKeyNames(cfg.Seed, run),
		fares: newZipf(cfg.Keys), trends: newZipf(cfg.Keys/faresPerTrend + 1),
		meter: &meter{start: time.Now(), record: report.Record{Generators: []int{cfg.Index}, Notes: report.Notes{}}},
	}
	g.checker = truth.Checker{Schedule: truth.Schedule{Fares: cfg.Keys, Feeds: g.mix.feeds(cfg.Keys)}, Run: run, Preloaded: cfg.Preload}
	if cfg.Verify {
		g.ledger = &ledger{trends: map[int]bool{}}
	}
	return g
}

// schedule fixes when measuring starts.
func (g *generator) schedule() error {
	c, now := &g.cfg, time.Now()
	wait := c.Warmup
	if c.Start != 0 {
		if wait = time.Unix(c.Start, 0).Sub(now); wait < c.Warmup {
			return fmt.Errorf("ready %v too late to warm up before --start; give a later one", (c.Warmup - wait).Round(time.Millisecond))
		}
	}
	g.meter.start = now.Add(wait)
	store, client := g.driver.Names()
	g.setup = report.Setup{
		Store: store, Client: client, Start: g.meter.start.Round(time.Millisecond).UTC(), Seconds: int(c.Duration.Seconds()),
		Rate: c.Rate, Keys: c.Keys, Preload: c.Preload, ValueBytes: c.ValueSize, Seed: c.Seed, DropToken: c.DropToken, Hot: c.Hot,
		Regions: len(g.regions), Generators: max(1, len(c.Generators)),
	}
	g.meter.record.Setup = g.setup
	g.meter.record.Seconds = make([]report.Tally, g.setup.Seconds)
	return nil
}

// load runs the warm-up and the measured seconds, and waits for the sessions
// that began in them.
func (g *generator) load(ctx context.Context, feeds []*feed) {
	from := g.meter.start.Add(-g.cfg.Warmup)
	running, stop := context.WithDeadline(ctx, g.meter.start.Add(g.cfg.Duration))
	defer stop()

	var wg sync.WaitGroup
	wg.Go(func() { g.watchServers(ctx) })
	wg.Go(func() { g.timeRoundTrips(running) })
	wg.Go(func() { g.showProgress(running) })
	for _, f := range g.cfg.Fault {
		wg.Go(func() { g.cause(running, f) })
	}
	interval := time.Duration(float64(g.checker.Feeds) / g.mix.feedSteps * float64(time.Second))
	for _, f := range feeds {
		wg.Go(func() { f.run(running, from, interval) })
	}
	g.arrive(running, from)
	wg.Wait()
	g.crew.dismiss()
	g.noteOutsideFaults()
}

// share is this generator's part of the load.
func (g *generator) share() float64 {
	return float64(len(g.own)) / float64(len(g.regions)*len(g.own[0].generators))
}

// showProgress prints each second once most of its bookings have finished.
func (g *generator) showProgress(ctx context.Context) {
	const settle = 1600 * time.Millisecond
	fmt.Fprintln(g.progress, report.TimelineHeader)
	for second := 0; sleep(ctx, time.Until(g.meter.start.Add(time.Duration(second)*time.Second+settle))); second++ {
		var m report.Moment
		g.meter.edit(func(r *report.Record) { m = r.Seconds[second].Moment(second) })
		fmt.Fprintln(g.progress, m)
	}
}
