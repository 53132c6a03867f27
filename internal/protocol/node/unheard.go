package node

import (
	"cmp"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A bulk fill's row is dated by this region's clock, and another region's may have been far behind
// that: it was cut off, and missed a leap. So a node remembers when it had not heard a region up to
// idLead ago. For a row from such a time, every write of that region which had yet to arrive counts as later.
// A node cannot tell of the time before it started, so for a row from then all their writes of the last Grace do.
//
// A set is dated by this region's clock too, and that region's later rows may seem to be earlier. So from a leap
// until that region is heard again, a set counts as begun where its cut stands.

// maxUnheard bounds the spans of one region. Beyond it the oldest two become one.
const maxUnheard = 64

// unheard is a span of this node's cluster time, in which it had a region's writes up to cut at least.
type unheard struct {
	from, to, cut stamp.Time
	// leapt says that the clock did so meanwhile.
	leapt bool
}

// hearing has the spans of each region, in order.
type hearing struct {
	spans [stamp.MaxRegions][]unheard
	// now and mono are those of the last tick.
	now, mono stamp.Time
	// began is when it first had cluster time, and parted has a bit for each region that it has not
	// heard since that or a leap.
	began  stamp.Time
	parted uint8
}

func (h *hearing) tick(env *replica.Env, home stamp.Region, agreed bool) {
	last, leapt := h.now, env.Now-h.now > env.Mono-h.mono+idLead
	h.now, h.mono = env.Now, env.Mono
	if h.began == 0 && agreed {
		h.began = env.Now
	}
	if leapt || h.began == env.Now {
		h.parted = math.MaxUint8
	}
	for r, cut := range &env.Cut {
		r, spans := stamp.Region(r), h.spans[r]
		if r == home || cut >= env.Now-idLead || !env.Map.Live(r) || env.Sealed&(1<<r) != 0 {
			h.parted &^= 1 << r
			continue
		}
		if cut == 0 {
			continue
		}
		if len(spans) == 0 || spans[len(spans)-1].to != last || cut > spans[len(spans)-1].cut+stamp.Second {
			spans = append(spans, unheard{from: last, cut: cut})
		}
		span := &spans[len(spans)-1]
		span.to, span.leapt = env.Now, span.leapt || leapt
		if len(spans) > maxUnheard {
			spans[1].from, spans[1].cut, spans[1].leapt = spans[0].from, spans[0].cut, spans[0].leapt || spans[1].leapt
			spans = slices.Delete(spans, 0, 1)
		}
		h.spans[r] = spans
	}
}

// judge refuses a bulk fill if its probe found a write that had not arrived when the row was read.
// Such a write may have been forgotten, if the clocks had parted.
func (h *hearing) judge(at, lag stamp.Time, found *Result, env *replica.Env, home stamp.Region) error {
	probe := found.Ticket.Miss
	for r, spans := range &h.spans {
		span := unheard{cut: at - env.Tuning.Grace}
		if i := slices.IndexFunc(spans, func(s unheard) bool { return s.from <= at && at <= s.to+idLead }); i >= 0 {
			span = spans[i]
		} else if at >= h.began || found.Found || stamp.Region(r) == home {
			continue
		}
		heard := max(span.cut-lag, 0)
		for log := range stamp.LogsPerRegion {
			if probe.Seen.At(stamp.LogOf(stamp.Region(r), log)) > heard {
				return errWrittenSince
			}
		}
		if span.leapt && heard <= probe.Window.Remembered {
			return errForgotten
		}
	}
	return nil
}

// partedAt returns the earliest cut of the regions whose clocks may be far behind, or zero if there is none.
func (h *hearing) partedAt(env *replica.Env) (at stamp.Time) {
	for r, cut := range &env.Cut {
		if h.parted&(1<<r) != 0 && cut != 0 {
			at = min(cmp.Or(at, cut), cut)
		}
	}
	return at
}
