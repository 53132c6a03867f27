package trunk

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

func TestRandomLossIsNoNarrowPath(t *testing.T) {
	var p pacer
	p.note(0, 225*time.Millisecond, socket.Progress{Resent: 5 << 20}) // of an earlier cut
	for now := tickEvery; now < time.Second; now += tickEvery {
		p.note(now, 225*time.Millisecond, socket.Progress{Delivered: 5 << 20, Resent: 100 << 10})
	}
	if p.narrow {
		t.Error("a path that loses 2% is paced")
	}
}

// The path is a queue that drains at a fixed rate, and tells of it a round trip later.
func TestPacerFillsANarrowPathWithAShortQueue(t *testing.T) {
	const (
		rtt, step = 225 * time.Millisecond, time.Millisecond
		perStep   = 12_000
	)
	var p pacer
	var left []int64 // the queue, in each step
	var delivered, total int64
	queued, pending := int64(6e6), int64(6e6)
	for now := time.Duration(0); now < 6*time.Second; now += step {
		left = append(left, min(queued, perStep))
		queued -= left[len(left)-1]
		if i := len(left) - 1 - int(rtt/step); i >= 0 {
			delivered, pending = delivered+left[i], pending-left[i]
		}
		if now%tickEvery == 0 {
			lanes := socket.Progress{Delivered: delivered, Pending: pending}
			if now == 6*tickEvery {
				lanes.Resent = 1 << 20
			}
			p.note(now, rtt, lanes)
			delivered = 0
		}
		for p.narrow && p.admit(now) {
			p.spend(now, maxChunkBytes)
			queued, pending = queued+maxChunkBytes, pending+maxChunkBytes
		}
		if total += left[len(left)-1]; now > time.Second && queued > 50*perStep {
			t.Fatalf("at %v the queue is %d ms long", now, queued/perStep)
		}
	}
	if percent := 100 * total / int64(len(left)*perStep); percent < 90 {
		t.Errorf("%d%% of the path was used", percent)
	}
}

func TestChunksLeaveAThrottledLane(t *testing.T) {
	far := &Trunk{reserved: true}
	far.session = &Session{trunk: far}
	far.path.measure(225 * time.Millisecond)
	for seq := range uint64(mostLanes) {
		l := &lane{progress: socket.Progress{Unsent: firstWindow, Rate: 64_000}} // in its first flight
		l.flights = []flight{{chunk: &chunk{session: far.session, seq: seq + 1, data: []byte("x"), lane: l}}}
		far.lanes = append(far.lanes, l)
	}
	far.lanes[9].progress.Rate = 25_000 // four packets a round trip
	far.leaveThrottledLanes(time.Second)
	if again := far.session.out.again; len(again) != 1 || again[0].seq != 10 || far.lanes[9].usable() {
		t.Errorf("%d chunks were moved, and the slow lane is usable: %v", len(again), far.lanes[9].usable())
	}
}
