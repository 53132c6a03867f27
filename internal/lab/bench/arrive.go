package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

type sessionKind uint8

const (
	bookingSession sessionKind = iota
	shopperSession
	hotSession
	probeSession
)

// arrival is a session to start.
type arrival struct {
	kind   sessionKind
	id     uint64
	region *region
	due    time.Time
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

// crew is the goroutines that run sessions. Each runs one after another, so
// that its stack and buffers grow only once.
type crew struct {
	running sync.WaitGroup

	mu        sync.Mutex
	idle      []*worker // the last is the likeliest to be in the processor's cache
	busy      int
	dismissed bool
}

// maxIdle keeps a past overload from leaving many stacks for the collector to scan.
const maxIdle = 512

type worker struct {
	session
	trip  trip
	route route
	next  chan arrival
}

// assign starts a session, unless too many are under way.
func (g *generator) assign(a arrival) bool {
	c := &g.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.busy >= g.cfg.MaxSessions {
		return false
	}
	if len(c.idle) == 0 {
		w := &worker{session: session{g: g}, next: make(chan arrival, 1)}
		c.idle = append(c.idle, w)
		c.running.Go(w.work)
	}
	last := len(c.idle) - 1
	c.idle[last].next <- a
	c.idle, c.busy = c.idle[:last], c.busy+1
	return true
}

func (w *worker) work() {
	for a := range w.next {
		w.restart(a.region, a.id)
		switch a.kind {
		case hotSession:
			w.callHotKey(a.due)
		case probeSession:
			w.sendProbe(a.id)
		default:
			w.beginTrip(a.id, a.kind == bookingSession, a.due)
		}
		w.g.crew.release(w)
	}
}

func (c *crew) release(w *worker) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.busy--
	if c.dismissed || len(c.idle) >= maxIdle {
		close(w.next)
	} else {
		c.idle = append(c.idle, w)
	}
}

// dismiss waits for the sessions under way. It must follow the last assign.
func (c *crew) dismiss() {
	c.mu.Lock()
	for _, w := range c.idle {
		close(w.next)
	}
	c.idle, c.dismissed = nil, true
	c.mu.Unlock()
	c.running.Wait()
}
