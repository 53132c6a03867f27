package bench

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// shutGate turns every session away at once.
type shutGate struct{ *fake }

func (shutGate) Get(context.Context, *driver.Session, []string, bool) ([][]byte, error) {
	return nil, driver.ErrTurnedAway
}

// oneWorkerTurnsAway has arrive put so many sessions in line. The test plays the scheduler: of two idle
// workers, it runs the first that is called, and never gets to the second. No third may be hired.
func oneWorkerTurnsAway(t *testing.T, sessions int, arrive func(g *generator, r *region, due time.Time)) {
	t.Helper()
	g, gate := newGenerator(testConfig(), testTarget(nil), io.Discard, nil), shutGate{&fake{}}
	g.driver, g.meter.record.Seconds = gate, make([]report.Tally, 1)
	first, second := &worker{session: session{g: g}, call: make(chan struct{}, 1)}, &worker{call: make(chan struct{}, 1)}
	g.crew.idle, g.crew.dismissed = []*worker{second, first}, true // so the first returns once the line is empty

	arrive(g, &region{entries: []driver.Cache{gate}}, g.meter.start.Add(-time.Second))
	if len(first.call) != 1 || len(second.call) != 0 {
		t.Fatalf("the arrivals called %d and %d; want only the first worker", len(first.call), len(second.call))
	}
	first.work()
	g.crew.running.Wait()
	if refused := int(g.meter.record.Outside.TurnedAwayBookings); g.crew.hired != 0 || len(second.call) != 1 || refused != sessions {
		t.Errorf("%d more workers were hired and %d called for %d sessions, of which %d were turned away", g.crew.hired, len(second.call), sessions, refused)
	}
}

func TestSessionsThatAreTurnedAwayNeedNoGoroutinesOfTheirOwn(t *testing.T) {
	const sessions = 4000
	oneWorkerTurnsAway(t, sessions, func(g *generator, r *region, due time.Time) {
		for id := range uint64(sessions) {
			g.assign(arrival{kind: bookingSession, id: id, region: r, due: due})
		}
	})
}

func TestGuestsThatEndAtOnceNeedNoGoroutinesOfTheirOwn(t *testing.T) {
	const guests = 4000
	oneWorkerTurnsAway(t, guests, func(g *generator, r *region, due time.Time) {
		var packed []byte
		for range guests {
			h := handoff{Due: due, Trip: &trip{Booking: true, Began: due, Hops: []hop{{Fares: 1}}}, Carried: &carried{Token: driver.NewToken}}
			packed = h.pack(packed)
		}
		g.welcome(r, packed, time.Now())
	})
}
