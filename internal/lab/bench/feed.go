package bench

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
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
		if err := f.takeStep(); err != nil {
			f.g.meter.count(due, ending(err))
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
