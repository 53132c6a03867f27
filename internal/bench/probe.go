package bench

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/internal/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/bench/report"
)

// A probe writes a new key, and sessions with no past poll for it. Its calls are
// not counted as operations.
const (
	probesPerSecond = 100 // by each generator
	probePatience   = 3 * time.Second
	firstPollPause  = 500 * time.Microsecond
)

// sendProbe writes a key and has it watched for: in the same region if id is
// even, and otherwise in another.
func (g *generator) sendProbe(r *region, id uint64) {
	s := g.newSession(r, id)
	ctx, cancel := context.WithTimeout(context.Background(), g.cfg.Timeout)
	defer cancel()
	name := key(g.names.probes, id)
	// The watcher first reads an older value, so that it may hold a copy.
	writer, near := r.entries[s.entry], id%2 == 0 || len(g.regions) == 1
	s.nextServer()
	if near && writer.Put(ctx, driver.NewSession(), name, []byte("old"), time.Minute) == nil && sleep(ctx, 30*time.Millisecond) {
		for range 2 {
			_, _ = r.entries[s.entry].Get(ctx, driver.NewSession(), []string{name}, false)
		}
	}
	if err := writer.Put(ctx, driver.NewSession(), name, []byte("probe"), time.Minute); err != nil {
		s.countFailure(time.Now(), err)
		return
	}
	if near {
		s.watch(name, time.Now(), report.VisibleNear)
		return
	}
	to := g.otherRegion(r, s.rng)
	g.handOver(to, handoff{Due: time.Now().Add(g.oneWay(r, to)), Probe: name})
}

// watch polls for key, ever more slowly, from the earliest time it could be there.
func (s *session) watch(key string, from time.Time, timing report.Timing) {
	ctx, cancel := context.WithDeadline(context.Background(), from.Add(probePatience))
	defer cancel()
	counts := report.Counts{UnseenProbes: 1}
	for pause := time.Until(from); sleep(ctx, pause); pause = max(firstPollPause, time.Since(from)/5) {
		values, err := s.region.entries[s.entry].Get(ctx, driver.NewSession(), []string{key}, false)
		if err == nil && string(values[0]) == "probe" {
			counts = report.Counts{}
			break
		}
	}
	s.g.meter.time(from, timing, time.Since(from), counts)
}
