package bench

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// tracing is what a session knows of the booking whose calls it records; see Config.Trace.
type tracing struct {
	booking uint64
	left    int           // its hops; 0 if it is not traced
	away    time.Duration // how late its handoff came
}

// trace has the session record the calls of a trip's next hop, if it is one of those to trace.
func (s *session) trace(t *trip) {
	if every := s.g.cfg.Trace; every > 0 && t.Booking && t.ID%every == 0 {
		s.tracing.booking, s.tracing.left = t.ID, len(t.Hops)
	}
}

// traceCall records the call that has just ended, for which the session was charged took.
func (s *session) traceCall(kind string, keys int, start, end time.Time, took time.Duration) {
	call := report.Call{
		Booking: s.tracing.booking, Left: s.tracing.left, Generator: s.g.cfg.Index, Entry: s.region.entries[s.entry].Name(), Kind: kind, Keys: keys,
		Began: start.Sub(s.meter.start).Microseconds(), Away: s.tracing.away.Microseconds(), Queued: (took - end.Sub(start)).Microseconds(),
		Took: end.Sub(start).Microseconds(), TokenWait: s.inCall.TokenWait.Microseconds(), Resent: s.inCall.Resent,
	}
	s.tracing.away = 0
	s.meter.edit(func(r *report.Record) { r.Calls = append(r.Calls, call) })
}
