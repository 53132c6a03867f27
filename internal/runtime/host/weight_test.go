package host

import "testing"

func TestSparedNodesTogetherClaimAsMuchAsAboutThreeProcesses(t *testing.T) {
	for nodes, want := range map[int]int{1: 0, 3: 0, 4: 1, 10: 5, 30: 10, 1000: 19} {
		if got := nicenessOf(nodes); got != want {
			t.Errorf("%d nodes get a niceness of %d, want %d", nodes, got, want)
		}
	}
}
