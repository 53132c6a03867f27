package client

import (
	"cmp"
	"slices"
	"time"
)

// A server that stutters or crawls is never silent for long. So one whose calls become slow
// is put on trial: it and a witness get PINGs at the same moments. If it keeps them waiting
// far longer than the witness does, it is an outlier, and gets no calls until that has ended.
//
// The witness is a server that could take those calls, so one of those always stays in use.
// A crowd is not moved onto one that has a queue itself. In a busy region every connection that
// carries calls looks slower than an idle one, and moving them only adds packets.
// See journal/decisions/speed/the-right-witness.md.

// trial is the watcher's notes on a server that may be an outlier.
type trial struct {
	// acquitted is how long its calls took as the last trial ended. It fades.
	acquitted time.Duration
	// charge is the wait that was enough to begin this trial.
	charge time.Duration
	// witness is nil between trials.
	witness                  *server
	began, probedAt, doubtAt instant
	// lag and witnessLag are the mean waits of PINGs, beyond each server's distance.
	lag, witnessLag time.Duration
}

// suspectAfter returns how long calls must take, or a connection be quiet, to start a trial.
func (s *server) suspectAfter() time.Duration {
	return 2*max(s.trial.acquitted, s.distance.Load()) + minMargin
}

// suspect starts a trial if the server's calls, which have had no answer for so long, call for one.
func (s *server) suspect(quiet time.Duration, now instant) {
	t, trip := &s.trial, s.lanes[mainLane].trip.Load()
	if t.witness != nil || max(quiet, trip) < s.suspectAfter() || s.down.Load() {
		return
	}
	// Both begin at the usual wait, so that one PING decides nothing where all have queues.
	usual := max(t.acquitted-s.distance.Load(), 0)
	*t = trial{
		acquitted: trip, charge: s.suspectAfter(), witness: s.client.routes.Load().witnessFor(s),
		began: now, doubtAt: now, lag: usual, witnessLag: usual,
	}
	if t.witness != nil {
		s.probe(now)
	}
}

// standIns returns the server and those that could take its calls.
func (r *routes) standIns(s *server) []*server {
	for _, g := range r.groups {
		if replicas := g.servers[:g.replicas]; slices.Contains(replicas, s) {
			return replicas
		}
	}
	if !slices.Contains(r.servers, s) {
		return nil
	}
	return r.servers
}

// witnessFor returns a stand-in that is in use, or nil. One on another machine is best,
// since the nodes of a machine are slow together.
func (r *routes) witnessFor(s *server) (witness *server) {
	for _, other := range r.standIns(s) {
		switch c := other.lanes[mainLane].conn.Load(); {
		case other == s || other.away.Load():
		case c == nil && witness == nil:
			other.warm() // for the next trial
			return nil
		case c == nil || !c.greeted.Load():
		case !other.sharesHost(s):
			return other
		case witness == nil:
			witness = other
		}
	}
	return witness
}

func (s *server) probe(now instant) {
	s.trial.probedAt = now
	for _, to := range [...]*server{s, s.trial.witness} {
		to.lanes[mainLane].conn.Load().ping(now)
	}
}

// gap returns the time between a trial's PINGs.
func (t *trial) gap(now instant) time.Duration {
	return max(minProbeGap, min((now-t.began)/probeShare, maxProbeGap), min(queuedGaps*(t.witnessLag-calmLag), maxQueuedGap))
}

// try takes a trial one step further, and returns when it is next due.
func (s *server) try(inUse bool, now instant) (again time.Duration) {
	t := &s.trial
	gap := t.gap(now)
	if now-t.probedAt < gap {
		return max(t.probedAt+gap-now, minTick)
	}
	latest := s.pingLag(t.began, now)
	t.lag += (latest - t.lag) / lagSamples
	t.witnessLag += (t.witness.pingLag(t.began, now) - t.witnessLag) / lagSamples
	if t.witness.away.Load() {
		t.witness = cmp.Or(s.client.routes.Load().witnessFor(s), t.witness)
	}
	further := max(t.witness.distance.Load()-s.distance.Load(), 0)
	margin := min(minMargin+2*t.witnessLag, maxMargin)
	if min(latest, t.lag) > (3*t.witnessLag+minMargin+further)/2 {
		t.doubtAt = now
		if t.lag > 2*t.witnessLag+margin+further && s.witnessHasRoom() {
			s.eject()
		}
	}
	probation := min(max(2*(t.doubtAt-t.began), 2*gap, minProbation), maxProbation)
	if now-t.doubtAt >= probation || !inUse || s.unreachable.Load() {
		s.acquit()
		return idleTick
	}
	s.probe(now)
	return gap
}

func (s *server) witnessHasRoom() bool {
	t := &s.trial
	return !t.witness.away.Load() && (t.witnessLag < calmLag || s.client.pace.callers.Load() < minCallers)
}

// pingLag returns how long the server keeps PINGs waiting, by those of a trial that began then.
// One that is still out counts with its age.
func (s *server) pingLag(began, now instant) time.Duration {
	trip := s.pong.Load()
	if at := s.lanes[mainLane].conn.Load().pingAt.Load(); at != 0 {
		trip = max(trip, now-at)
	}
	return max(min(trip, now-began)-s.distance.Load(), 0)
}

// eject keeps new calls off an outlier.
func (s *server) eject() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outlierLag.Store(max(s.outlierLag.Load(), s.trial.lag))
	s.away.Store(true)
}

func (s *server) acquit() {
	t, trip := &s.trial, s.lanes[mainLane].trip.Load()
	if t.witnessLag >= minMargin && s.outlierLag.Load() == 0 {
		// The witness queues too, and PINGs add to that. So the next trial needs twice the wait.
		trip = max(trip, t.charge)
	}
	t.witness, t.acquitted = nil, trip
	s.outlierLag.Store(0)
}
