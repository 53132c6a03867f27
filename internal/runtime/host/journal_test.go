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
