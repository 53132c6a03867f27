package sim

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// hunger is how a machine behaves whose host takes its processors. Nothing is lost, and no link breaks.
type hunger struct {
	// gap is about how long it waits between its turns.
	gap stamp.Time
	// near and far are how long bytes queue on its links, within its region and to others.
	near, far stamp.Time
}

// starve begins a hunger, and returns what ends it.
func (w *world) starve(m *machine, h hunger) (feed func()) {
	w.strike("starved machine", m, h.gap.Duration(), h.near.Duration(), h.far.Duration())
	delay := func(sign stamp.Time) {
		for _, p := range m.links() {
			lag := h.far
			if p.to.region == m.region {
				lag = h.near
			}
			p.lag, p.back.lag = p.lag+sign*lag, p.back.lag+sign*lag
		}
	}
	delay(1)
	fed := false
	var wait func()
	wait = func() {
		if fed {
			return
		}
		gap := w.between(h.gap/4, h.gap*7/4)
		if m.running() {
			m.paused, m.disturbed, m.starvedAt = true, stamp.Never, w.now+gap
			w.undoAfter(gap, m.resume)
		}
		w.after(gap+w.between(ms, 3*ms), wait)
	}
	wait()
	return func() {
		fed = true
		delay(-1)
	}
}

func (w *world) starveNode(m *machine) {
	d := w.faultSpan()
	w.undoAfter(d, w.starve(m, hunger{gap: w.spread(2*ms, 200*ms), near: w.spread(100, 200*ms), far: w.spread(100, 400*ms)}))
}
