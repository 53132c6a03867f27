package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The third region's reports run ahead of the direct stream, and come only every 100 ms.
func TestAQuickerDetourMakesNoSoundRegionLookLate(t *testing.T) {
	detour := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, 112 * ms, 3 * ms}, {112 * ms, 0, 3 * ms}, {3 * ms, 3 * ms, 0}}
	}
	direct(t, Chaos, []int{3, 3, 3}, detour, func(w *world) {
		w.runFor(2 * second)
		for range 20 {
			s := w.set(w.regions[0][0], 0, newSession())
			w.runFor(w.between(35*ms, 45*ms)) // so its past arrives just within the write's wait
			w.expect(nil, w.ask(w.issue(gateway.Op{Kind: gateway.Set, ID: w.idAt(0)}, 1, w.regions[1][0], s, nil)))
		}
	})
}

// slowLink has all the pipes from one region to another share so many bytes a second. It returns a count of them.
func (w *world) slowLink(from, to int, rate int64) (carried *int64) {
	carried = new(int64)
	var freeAt stamp.Time
	w.tap = func(p *pipe, frames []byte) {
		if p.from.region == from && p.to.region == to {
			*carried += int64(len(frames))
			freeAt = max(freeAt, w.now) + second*stamp.Time(len(frames))/stamp.Time(rate)
			p.lag = freeAt - w.now
		}
	}
	return carried
}

func TestASlowLinkGetsADetour(t *testing.T) {
	const direct, round = 40 * ms, 70 * ms
	triangle := func(p *plan) {
		p.wan = [maxRegions][maxRegions]stamp.Time{{0, direct, round / 2}, {direct, 0, round / 2}, {round / 2, round / 2, 0}}
	}
	for name, c := range map[string]struct {
		percent int64
		way     stamp.Time
	}{"room for one stream": {55, direct}, "room for none": {25, round}} {
		t.Run(name, func(t *testing.T) {
			flow(t, []int{3, 3, 3}, triangle, func(w *world) {
				for _, m := range w.regions[0] {
					w.load(m, 1e6, 2*ms)
				}
				w.runFor(second)
				carried := w.slowLink(0, 1, 1<<40)
				w.runFor(second)
				w.slowLink(0, 1, *carried*c.percent/100)
				var looks, prompt int
				for end := w.now + 20*second; w.now < end; w.runFor(20 * ms) {
					w.visibleBy(w.regions[1][0], 0, 400*ms)
					status := w.regions[1][0].node.Status()
					if looks++; status.Now-status.Cut[0] < c.way+70*ms {
						prompt++
					}
				}
				if 4*prompt < 3*looks {
					w.failf("the writes showed promptly at %d of %d looks", prompt, looks)
				}
				if paced := w.totals().Paced; paced > 0 {
					w.failf("%d writes were held back", paced)
				}
			})
		})
	}
}
