package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

type sessionKind uint8

const (
	bookingSession sessionKind = iota
	shopperSession
	hotSession
	probeSession
	// guestSession goes on with what another generator or region has handed over.
	guestSession
)

// arrival is a session to start.
type arrival struct {
	kind   sessionKind
	id     uint64
	region *region
	due    time.Time // or when a guest came
	packed []byte    // a guest's handoff
}

// arrive starts sessions as a Poisson process. A session is told when it was
// due, so a generator that falls behind hides nothing.
func (g *generator) arrive(ctx context.Context, due time.Time) {
	share := g.share()
	bookings := g.mix.bookings * share
	trips := bookings + g.mix.shoppers*share
	sessions := trips + g.mix.hotCalls*share
	all := sessions + probesPerSecond
	rng := rand.New(rand.NewPCG(g.cfg.Seed, uint64(g.cfg.Index)))
	end, _ := ctx.Deadline()

	const idBits = 40
	for id := uint64(g.cfg.Index) << idBits; ; id++ {
		due = due.Add(time.Duration(rng.ExpFloat64() / all * float64(time.Second)))
		if wait := time.Until(due); wait > 0 && !sleep(ctx, wait) || due.After(end) {
			return
		}
		a, shed := arrival{id: id, region: g.own[rng.IntN(len(g.own))], due: due}, report.Counts{ShedOther: 1}
		switch p := rng.Float64() * all; {
		case p < bookings:
			a.kind, shed = bookingSession, report.Counts{ShedBookings: 1}
		case p < trips:
			a.kind = shopperSession
		case p < sessions:
			a.kind = hotSession
		default:
			a.kind = probeSession
		}
		if due.Before(g.joined) || !g.assign(a) {
			g.meter.count(due, shed)
		}
	}
}
