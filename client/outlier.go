package client

import (
	"slices"
	"time"
)

// A server that stutters or crawls is never silent for long. So one whose calls become slow
// is put on trial: it and a witness get PINGs at the same moments. If it keeps them waiting
// far longer than the witness does, it is an outlier, and gets no calls until that has ended.
//
// The witness must have no queue of its own. Where every server has one, calls move only a
// share at a time; see nearest.go and steer.go.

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
	return 2*max(s.trial.acquitted, s.distance.Load()) + outlierMargin
}

// suspect starts a trial if the server's calls, which have had no answer for so long, call for one.
func (s *server) suspect(quiet time.Duration, now instant) {
	t, trip := &s.trial, s.lanes[mainLane].trip.Load()
	if t.witness != nil || max(quiet, trip) < s.suspectAfter() || s.down.Load() {
		return
	}
	*t = trial{acquitted: trip, charge: s.suspectAfter(), witness: s.client.routes.Load().witnessFor(s), began: now, doubtAt: now}
	if t.witness != nil {
		s.probe(now)
	}
}

// witnessFor returns another server of the region, or nil. One on another machine is best,
// since the nodes of a machine are slow together.
func (r *routes) witnessFor(s *server) (witness *server) {
	if !slices.Contains(r.servers, s) {
		return nil
	}
	for _, other := range r.servers {
		switch c := other.lanes[mainLane].conn.Load(); {
		case other == s || other.away.Load() || c == nil || !c.greeted.Load():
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

// try takes a trial one step further, and returns when it is next due.
func (s *server) try(inUse bool, now instant) (again time.Duration) {
	t := &s.trial
	gap := min(max((now-t.began)/probeShare, minProbeGap), maxProbeGap)
	if now-t.probedAt < gap {
		return max(t.probedAt+gap-now, minTick)
	}
	t.lag += (s.pingLag(t.began, now) - t.lag) / lagSamples
	t.witnessLag += (t.witness.pingLag(t.began, now) - t.witnessLag) / lagSamples
	bar := 2*t.witnessLag + outlierMargin + max(t.witness.distance.Load()-s.distance.Load(), 0)
	switch calm := t.witnessLag < calmLag; {
	case t.lag > bar && (calm || s.outlier.Load()): // its calls may have given the witness a queue
		t.doubtAt = now
		s.eject()
	case t.lag > (bar+t.witnessLag)/2 && calm:
		t.doubtAt = now
	}
	probation := min(max(2*(t.doubtAt-t.began), minProbation), maxProbation)
	if t.witness.away.Load() {
		t.witness = s.client.routes.Load().witnessFor(s)
	}
	if now-t.doubtAt > probation || !inUse || t.witness == nil || s.unreachable.Load() {
		acquitted := s.lanes[mainLane].trip.Load()
		if t.witnessLag >= outlierMargin && !s.outlier.Load() {
			// The witness queues too, and PINGs add to that. So the next trial needs twice the wait.
			acquitted = max(acquitted, t.charge)
		}
		t.witness, t.acquitted = nil, acquitted
		s.outlier.Store(false)
		return idleTick
	}
	s.probe(now)
	return gap
}

// pingLag returns how long the server keeps PINGs waiting, by those of a trial that began then.
func (s *server) pingLag(began, now instant) time.Duration {
	return max(min(s.pingTrip(now), now-began)-s.distance.Load(), 0)
}

// eject keeps new calls off an outlier.
func (s *server) eject() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outlier.Store(true)
	s.away.Store(true)
}
