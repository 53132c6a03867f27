package node

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A bulk fill's row is dated by this region's clock, and another region's may have been far behind
// that: it was cut off, and missed a leap. So a node remembers when it had not heard a region up to
// idLead ago. For a row from such a time, every write of that region which had yet to arrive counts as later.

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
}

func (h *hearing) tick(env *replica.Env, home stamp.Region) {
	last, leapt := h.now, env.Now-h.now > env.Mono-h.mono+idLead
	h.now, h.mono = env.Now, env.Mono
	for r, cut := range &env.Cut {
		r, spans := stamp.Region(r), h.spans[r]
		if r == home || cut == 0 || cut >= env.Now-idLead || !env.Map.Live(r) || env.Sealed&(1<<r) != 0 {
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
func (h *hearing) judge(at, lag stamp.Time, probe *mvcc.Miss) error {
	for r, spans := range &h.spans {
		i := slices.IndexFunc(spans, func(s unheard) bool { return s.from <= at && at <= s.to+idLead })
		if i < 0 {
			continue
		}
		heard := spans[i].cut - lag
		for log := range stamp.LogsPerRegion {
			if probe.Seen.At(stamp.LogOf(stamp.Region(r), log)) > heard {
				return errWrittenSince
			}
		}
		if spans[i].leapt && heard <= probe.Window.Remembered {
			return errForgotten
		}
	}
	return nil
}
