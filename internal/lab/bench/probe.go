package bench

import (
	"context"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// A probe writes a new key, and sessions with no past poll for it. Its calls are
// not counted as operations.
const (
	probesPerSecond = 20 // by each generator
	probePatience   = 3 * time.Second
	firstPollPause  = 500 * time.Microsecond
)

// sendProbe writes a key and has it watched for: in the same region if id is
// even, and otherwise in another.
func (s *session) sendProbe(id uint64) {
	g, r := s.g, s.region
	ctx, cancel := context.WithTimeout(context.Background(), g.cfg.Timeout)
	defer cancel()
	name := key(g.names.probes, id)
	if err := r.entries[s.entry].Put(ctx, driver.NewSession(), name, []byte("probe"), time.Minute); err != nil {
		s.countFailure(time.Now(), err)
		return
	}
	if id%2 == 0 || len(g.regions) == 1 {
		s.nextServer()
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
		if err == nil && values[0] != nil {
			counts = report.Counts{}
			break
		}
	}
	s.g.meter.time(from, timing, time.Since(from), counts)
}
