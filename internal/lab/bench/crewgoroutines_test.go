package bench

import (
	"context"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// countingGate turns every session away at once, and notes the most goroutines that there were.
type countingGate struct {
	*fake
	most atomic.Int64
}

func (s *countingGate) Get(context.Context, *driver.Session, []string, bool) ([][]byte, error) {
	s.most.Store(max(s.most.Load(), int64(runtime.NumGoroutine())))
	return nil, driver.ErrTurnedAway
}

func TestSessionsThatAreTurnedAwayStartFewGoroutines(t *testing.T) {
	const sessions = 4000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g, gate := newGenerator(testConfig(), testTarget(nil), io.Discard, nil), &countingGate{fake: &fake{}}
	g.driver, g.meter.record.Seconds = gate, make([]report.Tally, 1)
	r, before := &region{entries: []driver.Cache{gate}}, runtime.NumGoroutine()
	for id := range uint64(sessions) {
		g.assign(arrival{kind: bookingSession, id: id, region: r, due: g.meter.start.Add(-time.Second)})
	}
	g.crew.dismiss()
	if made, refused := gate.most.Load()-int64(before), g.meter.record.Outside.TurnedAwayBookings; made > sessions/10 || refused != sessions {
		t.Errorf("%d goroutines for %d sessions, of which %d were turned away", made, sessions, refused)
	}
}

func TestGuestsThatEndAtOnceStartFewGoroutines(t *testing.T) {
	const guests = 4000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	g, gate := newGenerator(testConfig(), testTarget(nil), io.Discard, nil), &countingGate{fake: &fake{}}
	g.driver, g.meter.record.Seconds = gate, make([]report.Tally, 1)
	var packed []byte
	for range guests {
		due := g.meter.start.Add(-time.Second)
		h := handoff{Due: due, Trip: &trip{Booking: true, Began: due, Hops: []hop{{Fares: 1}}}, Carried: &carried{Token: driver.NewToken}}
		packed = h.pack(packed)
	}
	before := runtime.NumGoroutine()
	g.welcome(&region{entries: []driver.Cache{gate}}, packed, time.Now())
	g.crew.dismiss()
	if made, ended := gate.most.Load()-int64(before), g.meter.record.Outside.TurnedAwayBookings; made > guests/10 || ended != guests {
		t.Errorf("%d goroutines for %d guests, of which %d ended", made, guests, ended)
	}
}
