package relay

import (
	"testing"
	"time"
)

func TestRoundsFollowTheMachinesLoad(t *testing.T) {
	const us, ms, nodes, busy = time.Microsecond, time.Millisecond, 10, 2000
	var p pace
	var round time.Duration
	for _, step := range []struct {
		what             string
		records          int
		wait, span, want time.Duration
	}{
		{"processors to spare", busy, 5 * us, 0, 0},
		{"a light load on few", busy, 100 * us, 200 * us, minRound},
		{"a heavy one", busy, 100 * us, 3 * ms, 5 * ms},
		{"a swamped machine", busy, 100 * us, 30 * ms, maxRound},
		{"nodes that bypass the relay", 0, 100 * us, 200 * us, idleRound},
		{"a little contention, after more", busy, 20 * us, 200 * us, minRound},
		{"processors to spare again", busy, 5 * us, 200 * us, 0},
	} {
		for range 40 {
			p.records = step.records
			round = p.next(round, nodes, step.wait, step.span)
		}
		if (round - step.want).Abs() > step.want/7 {
			t.Errorf("%s gave rounds of %v, want about %v", step.what, round, step.want)
		}
	}
}

func TestTheLastNodeOfARoundRingsAndAPausedOneIsAwaitedOnce(t *testing.T) {
	b, began := new(board), time.Now()
	for i, round := range []struct{ finish, ringer int }{{3, 1}, {3, 3}, {2, 0}, {2, 2}, {3, 2}, {3, 3}} {
		began = began.Add(time.Millisecond)
		for node := 1; node <= round.finish; node++ {
			if rings := b.finish(began); rings != (node == round.ringer) {
				t.Errorf("in round %d, node %d of %d rings: %v", i, node, round.finish, rings)
			}
		}
	}
	back := began.Add(-time.Hour)
	if rings := [3]bool{b.finish(back), b.finish(back), b.finish(back)}; rings != [3]bool{2: true} {
		t.Error("rounds do not go on once the clock has been set back")
	}
}
