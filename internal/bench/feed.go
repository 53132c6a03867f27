package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/waypoint-cache/waypoint/internal/bench/report"
	"github.com/waypoint-cache/waypoint/internal/bench/truth"
)

// Feeds form short chains in which each reprices from the one before it, which
// runs in another region. A chain's length bounds the past that a fare carries.
const (
	feedsPerChain        = 4
	stepsPerUpstreamRead = 4

	// A feed that is further behind than this sheds steps.
	feedBacklog = time.Second
)

// feed is the one writer of a share of the fares.
type feed struct {
	*session
	id   int
	step uint32 // the last one acknowledged
}

// ownFeeds returns the feeds that this generator runs.
func (g *generator) ownFeeds() (feeds []*feed) {
	for id := range g.checker.Feeds {
		r := g.regions[id%len(g.regions)]
		if r.generators[id/len(g.regions)%len(r.generators)] == g.cfg.Index {
			feeds = append(feeds, &feed{session: g.newSession(r, ^uint64(id)), id: id})
		}
	}
	return feeds
}

func (f *feed) run(ctx context.Context, from time.Time, interval time.Duration) {
	due := from.Add(time.Duration(f.rng.Float64() * float64(interval)))
	for ; sleep(ctx, time.Until(due)); due = due.Add(interval) {
		if time.Since(due) > feedBacklog {
			f.g.meter.count(due, report.Counts{ShedOther: 1})
			continue
		}
		if f.takeStep() != nil {
			f.g.meter.count(due, report.Counts{AbortedOther: 1})
		}
	}
}

// takeStep writes the next fare. A write that failed may still land, so the
// feed repeats the step until it is acknowledged, and reads nothing in between:
// every copy of a step then has the same past.
func (f *feed) takeStep() error {
	f.nextServer()
	next := f.step + 1
	if next%stepsPerUpstreamRead == 0 && f.id%feedsPerChain != 0 && f.Past.Step(f.id) < next {
		// Feeds keep roughly in step, so this fare is among the upstream's newest.
		f.clearReads()
		f.addFare(f.g.checker.Fare(f.id-1, next-1-f.rng.Uint32N(stepsPerUpstreamRead-1)))
		if err := f.read(false, report.ReadCall); err != nil {
			return err
		}
	}
	f.Past.Add(truth.Mark{Feed: uint32(f.id), Step: next})
	err := f.write(key(f.g.names.fares, f.g.checker.Fare(f.id, next)), &truth.Value{Step: next, Past: f.Past}, 0, report.WriteCall)
	if err == nil {
		f.step = next
	}
	return err
}

// preload writes each feed's fares as step 0, in branches that the feed then
// joins, so that whoever has seen the feed must find them.
func (g *generator) preload(ctx context.Context, feeds []*feed) error {
	const maxBranches, minWriters, maxWriters = 32, 32, 1024
	writers := min(max(int(g.cfg.Rate/100), minWriters), maxWriters)
	perFeed := min(writers/max(1, len(feeds))+1, maxBranches)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	pace := rate.NewLimiter(rate.Inf, 1)
	if g.cfg.PreloadRate > 0 {
		share := g.cfg.PreloadRate * float64(len(feeds)) / float64(g.checker.Feeds)
		pace = rate.NewLimiter(rate.Limit(share), int(share/100)+1)
	}
	tokens := make([][]string, len(feeds))
	for i, f := range feeds {
		tokens[i] = make([]string, perFeed)
		for branch := range perFeed {
			s := g.newSession(f.region, f.rng.Uint64())
			group.Go(func() error {
				for fare := f.id + branch*g.checker.Feeds; fare < g.checker.Preloaded && ctx.Err() == nil; fare += perFeed * g.checker.Feeds {
					if err := pace.Wait(ctx); err != nil {
						return err
					}
					if err := s.write(key(g.names.fares, fare), &truth.Value{}, 0, report.WriteCall); err != nil {
						return fmt.Errorf("preloading through %s: %w", s.region.entries[s.entry].Name(), err)
					}
				}
				tokens[i][branch] = s.Token
				return ctx.Err()
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, f := range feeds {
		f.join(tokens[i])
	}
	return nil
}
