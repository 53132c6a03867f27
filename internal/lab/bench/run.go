package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// Target is the cluster under load.
type Target struct {
	Dial func() (driver.Driver, error)
	// DialNearest makes a driver for a crowd, which enters where it is told to.
	DialNearest func() driver.Driver
	Access      driver.Access
	// Line opens a connection for watching a server. If it is nil, none is watched.
	Line    func(addr string) *driver.Line
	Cluster *clusterfile.File
	// Path is the cluster file. Faults go to the dev cluster in its directory.
	Path string
	// FewThreads runs the load on no more threads than its rate needs with the Go client.
	// It is for a generator that shares its machine with nodes.
	FewThreads bool
	// StartEcho, unless nil, puts a server that only answers at a node's address. The run
	// then measures the floor; see package echo.
	StartEcho func(clusterfile.Node) (stop func(), err error)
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
	doors         []*door
	neighbours    neighbours
	meter         *meter
	ledger        *ledger // nil unless verifying
	born          time.Time
	// joined is when the load begins: before measuring does, unless this generator is late.
	joined time.Time
	crew   crew
	sick   bool // it runs on a host of Config.Sick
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
	stopEchoes, err := g.startEchoes(ctx)
	defer stopEchoes()
	if err != nil {
		return nil, err
	}
	if g.driver, err = target.Dial(); err != nil {
		return nil, err
	}
	if own, is := g.driver.(*driver.Waypoint); is && g.cfg.Local {
		own.Local.Prefixes = []string{g.names.fares}
	}
	defer g.driver.Close()
	if err := g.findRegions(); err != nil {
		return nil, err
	}
	if g.doors, err = g.findDoors(); err != nil {
		return nil, err
	}
	feeds := g.ownFeeds()
	if g.cfg.Preload > 0 {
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
		fail(err) // so that the echoes end at once
		return nil, err
	}
	g.load(ctx, feeds)
	x.close(2 * cfg.Timeout)
	g.crew.dismiss()
	if cfg.Verify && ctx.Err() == nil {
		fmt.Fprintln(progress, "comparing every region")
		g.verify(ctx, feeds)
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
	run := rand.Uint32()
	if cfg.Start != 0 { // every generator must come to the same
		run = uint32(rand.NewPCG(cfg.Seed, uint64(cfg.Start)).Uint64())
	}
	g := &generator{
		cfg: cfg, target: target, progress: progress, fail: fail, born: time.Now(),
		mix: newMix(cfg.Rate, cfg.Hot), names: newKeyNames(cfg.fareSet(run), run, target.Cluster.Regions()),
		fares: newZipf(cfg.Keys), trends: newZipf(cfg.Keys/faresPerTrend + 1),
		meter: newMeter(time.Now()),
	}
	g.checker = truth.Checker{Schedule: truth.Schedule{Fares: cfg.Keys, Feeds: g.mix.feeds(cfg.Keys, cfg.FeedRate)}, Run: run, Began: uint32(g.born.Unix()), Preloaded: cfg.Preload}
	g.sick = slices.ContainsFunc(cfg.Near, func(name string) bool { return slices.Contains(cfg.Sick, name) })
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
		wait = time.Unix(c.Start, 0).Sub(now)
	}
	switch {
	case -wait > c.Duration-time.Second:
		return fmt.Errorf("ready %v after --start, when the run is over; give a later one", -wait.Round(time.Second))
	case wait < 0:
		g.warn("late generator", fmt.Sprintf("joined %.1f s after the start, and shed what it missed", -wait.Seconds()))
	case wait < c.Warmup:
		g.warn("late generator", fmt.Sprintf("warmed up for only %.1f s", wait.Seconds()))
	}
	g.meter.start, g.joined = now.Add(wait), now.Add(max(0, wait-c.Warmup))
	store, client := g.driver.Names()
	if g.target.StartEcho != nil {
		store = "echo"
	}
	g.setup = report.Setup{
		Store: store, Client: client, Start: g.meter.start.Round(time.Millisecond).UTC(), Seconds: int(c.Duration.Seconds()),
		Rate: c.Rate, Keys: c.Keys, Preload: c.Preload, ValueBytes: c.ValueSize, JSON: c.Values == "json", Seed: c.Seed, DropToken: c.DropToken, Hot: c.Hot,
		Regions: len(g.regions), Generators: max(1, len(c.Generators)), Roam: c.Roam,
	}
	g.meter.record.Setup, g.meter.record.Generators = g.setup, []int{c.Index}
	for _, r := range g.own {
		g.meter.record.Regions = append(g.meter.record.Regions, r.name)
	}
	g.meter.record.Seconds = make([]report.Tally, g.setup.Seconds)
	return nil
}

// warn tells of something that the run goes on despite, now and in the report.
func (g *generator) warn(kind, what string) {
	fmt.Fprintf(g.progress, "%s: %s\n", kind, what)
	g.meter.note(kind, fmt.Sprintf("generator %d %s", g.cfg.Index, what))
}

// load runs the warm-up and the measured seconds, and waits for the sessions
// that began in them.
func (g *generator) load(ctx context.Context, feeds []*feed) {
	defer g.spareThreads()()
	from := slices.MinFunc([]time.Time{g.joined, g.meter.start}, time.Time.Compare)
	running, stop := context.WithDeadline(ctx, g.meter.start.Add(g.cfg.Duration))
	defer stop()

	var wg sync.WaitGroup
	wg.Go(func() { g.watchServers(ctx) })
	wg.Go(func() { g.timeRoundTrips(running) })
	wg.Go(func() { g.showProgress(running) })
	for _, f := range g.cfg.Fault {
		wg.Go(func() { g.cause(running, f) })
	}
	for _, d := range g.doors {
		wg.Go(func() { g.moveCrowd(running, d) })
	}
	interval := time.Duration(float64(g.checker.Feeds) / g.mix.feedSteps * float64(time.Second))
	for _, f := range feeds {
		wg.Go(func() { f.run(running, from, interval) })
	}
	g.arrive(running, from)
	wg.Wait()
	g.crew.await(context.WithoutCancel(ctx), &g.crew.own)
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
	for second := 0; second < g.setup.Seconds && sleep(ctx, time.Until(g.meter.start.Add(time.Duration(second)*time.Second+settle))); second++ {
		var m report.Moment
		g.meter.edit(func(r *report.Record) { m = r.Seconds[second].Moment(second) })
		fmt.Fprintln(g.progress, m)
	}
}
