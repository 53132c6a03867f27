package observe

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	// remindEvery spaces the warnings about one thing that stays wrong.
	remindEvery = time.Minute
	// leastPings keeps the first answers of a peer that is starting from counting alone.
	leastPings = 8
)

// Watch reads the node's status every second until ctx ends. It keeps the Report's
// Recent up to date, and logs what is wrong.
func (o *Observer) Watch(ctx context.Context, log *slog.Logger) {
	w := watcher{log: log, warnedAt: map[string]time.Time{}}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		status := o.source.Status()
		if ctx.Err() != nil {
			return // the status of a node that has stopped is empty
		}
		o.recent.Store(w.take(time.Now(), &status, o.source.Map()))
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// watcher turns counters that only rise into what happened lately.
type watcher struct {
	log *slog.Logger
	// samples reach back just over survey.Window.
	samples  []sample
	warnedAt map[string]time.Time
	// lastLoss is the time of the latest loss that has been logged.
	lastLoss stamp.Time
}

type sample struct {
	at      time.Time
	stalled stamp.Time
	pings   []node.PingTimes
}

func (w *watcher) take(now time.Time, status *node.Status, m *topology.Map) *survey.Recent {
	last := sample{now, status.Stalled, status.Pings}
	w.samples = append(w.samples, last)
	for len(w.samples) > 2 && now.Sub(w.samples[1].at) >= survey.Window {
		w.samples = w.samples[1:]
	}
	recent := last.since(w.samples[0])
	if recent.Stalling() {
		w.warn(now, "", "this node stands still, and its clients wait; look for a CPU limit, a busy machine, swapping or a slow disk",
			"percent_of_time", recent.StalledPercent(), "over", survey.Window)
	}
	for id, trip := range recent.PingTrips {
		if peer, known := m.Node(id); known && trip > survey.SlowTrip {
			w.warn(now, peer.Name, "a peer answers slowly; if others say so too, the cause is there", "peer", peer.Name, "round_trip", trip.String())
		}
	}
	for _, loss := range slices.Backward(survey.Losses(m, status)) {
		if loss.At > w.lastLoss {
			w.lastLoss = loss.At
			w.log.Warn("data was lost, so sessions from before may get LOST", "what", loss.Text)
		}
	}
	return recent
}

func (s sample) since(first sample) *survey.Recent {
	recent := &survey.Recent{
		StalledShare: seconds(s.stalled-first.stalled) / max(s.at.Sub(first.at), survey.Window).Seconds(),
		PingTrips:    map[topology.NodeID]survey.Lag{},
	}
	for _, times := range s.pings {
		if i := slices.IndexFunc(first.pings, func(old node.PingTimes) bool { return old.Peer == times.Peer }); i >= 0 {
			times.Count, times.Sum = times.Count-first.pings[i].Count, times.Sum-first.pings[i].Sum
		}
		if times.Count >= leastPings {
			recent.PingTrips[times.Peer] = survey.Lag(times.Sum.Duration()) / survey.Lag(times.Count)
		}
	}
	return recent
}

// warn logs at most once in remindEvery for each subject.
func (w *watcher) warn(now time.Time, subject, message string, args ...any) {
	if now.Sub(w.warnedAt[subject]) >= remindEvery {
		w.warnedAt[subject] = now
		w.log.Warn(message, args...)
	}
}
