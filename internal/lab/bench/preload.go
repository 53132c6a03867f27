package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
)

const (
	// A preload keeps up to maxWriters writes in flight, and about maxBytesInFlight, however long
	// they take. If it aimed at a time, quick hosts would crowd out slow ones, and then wait for them.
	// See journal/decisions/speed/a-fixed-window-for-preloads.md.
	minWriters, maxWriters = 32, 1024
	maxBytesInFlight       = 4 << 20
	maxBranchesPerFeed     = 32
	// A write that fails is made again, since giving up would waste all the rest.
	preloadRetries = 6

	// Two replicas acknowledge a write and every region must then take it, so a
	// preload waits while some region's lag is above maxPreloadLag.
	maxPreloadLag  = 2 * time.Second
	lagPoll        = 100 * time.Millisecond
	maxPreloadWait = 30 * time.Second
)

// stripe is one writer's fares: first, and every stride-th after it.
type stripe struct {
	*session
	first, stride int
}

// preloader writes fares as step 0.
type preloader struct {
	*generator
	pace    *rate.Limiter
	written atomic.Int64
	// behind is held by whoever waits for a region to catch up.
	behind sync.RWMutex
}

// preload writes this generator's share of the fares. Before a measured run that
// is its feeds' fares, in branches that each feed then joins, so that whoever has
// seen the feed must find them. Otherwise the generators share them evenly.
func (g *generator) preload(ctx context.Context, feeds []*feed) error {
	writers := min(max(maxBytesInFlight/g.cfg.ValueSize, minWriters), maxWriters)
	var stripes []stripe
	if g.cfg.Duration == 0 {
		generators := max(1, len(g.cfg.Generators))
		for i := range writers {
			first := g.cfg.Index + i*generators
			stripes = append(stripes, stripe{g.newSession(g.own[i%len(g.own)], uint64(first)), first, writers * generators})
		}
		return g.writeStripes(ctx, stripes, writers)
	}
	perFeed := min(writers/max(1, len(feeds))+1, maxBranchesPerFeed)
	for _, f := range feeds {
		for branch := range perFeed {
			stripes = append(stripes, stripe{g.newSession(f.region, f.rng.Uint64()), f.id + branch*g.checker.Feeds, perFeed * g.checker.Feeds})
		}
	}
	if err := g.writeStripes(ctx, stripes, writers+len(feeds)); err != nil {
		return err
	}
	for i, f := range feeds {
		var tokens []string
		for _, s := range stripes[i*perFeed:][:perFeed] {
			tokens = append(tokens, s.Token)
		}
		f.join(tokens)
	}
	return nil
}

func (g *generator) writeStripes(ctx context.Context, stripes []stripe, atOnce int) error {
	total := 0
	for _, s := range stripes {
		total += (g.cfg.Preload - s.first + s.stride - 1) / s.stride
	}
	fmt.Fprintf(g.progress, "preloading %d of %d fares with seed %d\n", total, g.cfg.Preload, g.cfg.Seed)
	p, began := &preloader{generator: g, pace: rate.NewLimiter(rate.Inf, 1)}, time.Now()
	if g.cfg.PreloadRate > 0 {
		share := g.cfg.PreloadRate * float64(total) / float64(g.cfg.Preload)
		p.pace = rate.NewLimiter(rate.Limit(share), int(share/100)+1)
	}
	showProgress := func() {
		done, took := p.written.Load(), time.Since(began).Seconds()
		fmt.Fprintf(g.progress, "preloaded %d of %d in %.1f s, %.0f a second\n", done, total, took, float64(done)/took)
	}

	group, ctx := errgroup.WithContext(ctx) // ctx ends with group.Wait
	group.SetLimit(atOnce)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		for sleep(ctx, 10*time.Second) {
			showProgress()
		}
	})
	for _, name := range g.target.Cluster.Regions() {
		if g.target.Line != nil {
			watchers.Go(func() { p.watchLag(ctx, name) })
		}
	}
	for _, s := range stripes {
		group.Go(func() error { return p.write(ctx, s) })
	}
	err := group.Wait()
	watchers.Wait()
	showProgress()
	return err
}

func (p *preloader) write(ctx context.Context, s stripe) error {
	for fare := s.first; fare < p.cfg.Preload; fare += s.stride {
		if err := p.pace.Wait(ctx); err != nil {
			return err
		}
		for failures := 0; ; failures++ {
			p.behind.RLock()
			err := ctx.Err()
			p.behind.RUnlock()
			if err != nil {
				return err
			}
			err = s.write(key(p.names.fares, fare), &truth.Value{}, 0, report.WriteCall)
			if err == nil {
				break
			}
			if failures == preloadRetries || !sleep(ctx, longestRetryPause<<failures) {
				return fmt.Errorf("preloading through %s: %w", s.region.entries[s.entry].Name(), err)
			}
		}
		p.written.Add(1)
	}
	return nil
}

// watchLag holds the writers back while a region is behind. One node can speak
// for it, since the regional cut covers every shard.
func (p *preloader) watchLag(ctx context.Context, region string) {
	nodes := p.nodes(region, nil)
	line := p.target.Line(p.spread(nodes, 1)[0].Addr)
	defer line.Close()
	behind := func() bool {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		info, _ := line.Info(ctx) // if it is down, other generators ask other nodes
		return max(info["visibility_lag_ms"], info["replication_lag_ms"]) > float64(maxPreloadLag.Milliseconds())
	}
	for sleep(ctx, lagPoll) {
		if !behind() {
			continue
		}
		p.behind.Lock()
		since := time.Now()
		for time.Since(since) < maxPreloadWait && sleep(ctx, lagPoll) && behind() {
			continue
		}
		p.behind.Unlock()
		if time.Since(since) >= maxPreloadWait {
			fmt.Fprintf(p.progress, "%s has been behind for %v with nothing written; no longer waiting for it\n", region, maxPreloadWait)
			return
		}
	}
}
