package host

import "testing"

func TestNeighboursCheckpointApart(t *testing.T) {
	const state, second, nodes = 200 << 20, 4 << 20, 1000
	starts := map[int64]int{}
	for range nodes {
		size := int64(state)
		for p := drawPoint(); !p.passed(size, state, 10*state); {
			size += second
		}
		if starts[size]++; starts[size] > nodes/10 || size+state > 5*state+2*slackBytes {
			t.Fatalf("%d nodes start at %d MiB", starts[size], size>>20)
		}
	}
}

func TestAFullNodeNeedsUnderThreeTimesItsLimitOnDisk(t *testing.T) {
	const limit, latest = 64 << 30, point(1 + spread)
	// The old journal stays until the checkpoint is whole.
	for state := int64(0); state <= limit; state += limit / 10 {
		if !latest.passed(limit*28/10+2*slackBytes-state, state, limit) {
			t.Errorf("with %d GiB of state, no checkpoint has begun", state>>30)
		}
	}
}

func TestALargeNodeKeepsMostOfItsStateInImages(t *testing.T) {
	const gib, earliest, latest = 1 << 30, point(1 - spread), point(1 + spread)
	if !latest.slowsAStart(48*gib, 8*gib, 96*gib) || !latest.slowsAStart(8*gib, 0, 8*gib) {
		t.Error("a start would replay half of the state, or all that was loaded")
	}
	if earliest.slowsAStart(gib/2, 0, gib/4) || earliest.slowsAStart(5*gib, 4*gib, 4*gib) {
		t.Error("a small node compacts early, or one whose checkpoint needs the segments does so again and again")
	}
}
