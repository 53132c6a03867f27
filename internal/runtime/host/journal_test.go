package host

import "testing"

func TestNeighboursCheckpointApart(t *testing.T) {
	const state, second, nodes = 200 << 20, 4 << 20, 1000
	starts := map[int64]int{}
	for range nodes {
		size := int64(state)
		for p := drawPoint(); !p.passed(size, state); {
			size += second
		}
		if starts[size]++; starts[size] > nodes/10 || size+state > 5*state+2*slackBytes {
			t.Fatalf("%d nodes start at %d MiB", starts[size], size>>20)
		}
	}
}
