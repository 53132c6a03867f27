package trunk

import (
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

const longRTT = 225 * time.Millisecond

// firstFlight returns a trunk whose three lanes have each sent two chunks, 40 ms apart.
func firstFlight(t *testing.T) *Trunk {
	far, _ := idleLane(t)
	far.reserved = true
	for rank := range int64(2) {
		_, other := idleLane(t)
		far.addLane(other.conn, rank+1)
	}
	far.path.measure(longRTT)
	far.session.Send(make([]byte, 3*firstWindow))
	far.session.Release()
	for i, l := range far.lanes {
		far.fill(l, time.Duration(i)*40*time.Millisecond)
	}
	return far
}

func TestASurveyFindsTheChunksThatNeedACopy(t *testing.T) {
	var (
		all      = socket.Progress{Trip: longRTT}
		none     = socket.Progress{Trip: longRTT, Pending: firstWindow}
		tailLost = socket.Progress{Trip: longRTT, Pending: 500}
		holed    = socket.Progress{Trip: longRTT, Pending: packetBytes, Holed: true}
	)
	for name, c := range map[string]struct {
		beyondTrip int // in milliseconds
		tcp        [3]socket.Progress
		want       []uint64
	}{
		"nothing is lost":                {80, [3]socket.Progress{all, all, all}, nil},
		"a flight is outrun":             {40, [3]socket.Progress{none, all, none}, []uint64{1, 2}},
		"a record lacks its last packet": {40, [3]socket.Progress{tailLost, all, none}, []uint64{1, 2}},
		"a flight has a hole":            {0, [3]socket.Progress{holed, none, none}, []uint64{1, 2}},
		"the whole path pauses":          {40, [3]socket.Progress{none, none, none}, nil},
		"the last flight is lost":        {150, [3]socket.Progress{all, all, none}, []uint64{5, 6}},
		"TCP does not tell":              {150, [3]socket.Progress{}, nil},
	} {
		far, now := firstFlight(t), longRTT+time.Duration(c.beyondTrip)*time.Millisecond
		ask := func(conn *socket.Conn) socket.Progress {
			return c.tcp[slices.IndexFunc(far.lanes, func(l *lane) bool { return l.conn == conn })]
		}
		far.survey(now, ask)
		far.survey(now+surveyEvery, ask)
		var got []uint64
		for _, late := range far.travelling(func(l *lane, _ flight) bool { return l.late(now + surveyEvery) }) {
			got = append(got, late.seq)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: chunks %v are late, want %v", name, got, c.want)
		}
	}
}

func TestALostChunkIsCopiedToALaneThatHasDelivered(t *testing.T) {
	far, now := firstFlight(t), longRTT+40*time.Millisecond
	far.mu.Lock()                                  // for good, so that no timer acts
	far.path.resumedAt, far.pacer.narrow = 1, true // a burst of losses looks like a narrow path
	holed, sound := far.lanes[0], far.lanes[1]
	far.survey(now, func(c *socket.Conn) socket.Progress { return socket.Progress{Trip: longRTT, Holed: c == holed.conn} })
	far.duplicate(now)
	for _, f := range holed.flights {
		if f.chunk.lane != sound {
			t.Errorf("chunk %d is on lane %d", f.chunk.seq, f.chunk.lane.rank)
		}
	}
	if holed.window = twoFlights; holed.room(now, longRTT) > 0 {
		t.Error("new chunks may queue behind the hole")
	}
}

func TestALongPathBorrowsLanesForOneFlight(t *testing.T) {
	for lanes, want := range map[int]int{200: mostLanes, 300: 200, 348: oneFlightLanes, 488: oneFlightLanes} {
		far := &Trunk{reserved: true}
		far.path.measure(longRTT)
		for range lanes {
			far.lanes = append(far.lanes, &lane{})
		}
		if far.allot(); far.usableLanes() != want {
			t.Errorf("%d of %d lanes are in use, want %d", far.usableLanes(), lanes, want)
		}
	}
}
