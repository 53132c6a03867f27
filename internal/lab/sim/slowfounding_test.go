package sim

import "testing"

// One group of a new cluster starts late. The other region is lost before it has sent that group anything.
func TestARegionThatDiesAsAGroupIsFoundedCostsThatGroupNothing(t *testing.T) {
	t.Parallel()
	for seed := range *storySeeds {
		w := newWorld(seed, Options{})
		w.after(10*ms, func() {
			w.pauseFor(w.machines[3], 1500*ms)
			w.cutBetween(w.regions[0][3:], w.regions[1])
		})
		w.after(4*second, func() {
			w.lostRegion = 1 << 1
			w.retire()
		})
		result := w.tell(Chaos, []int{6, 3}, twoShards, func(w *world) {
			w.runFor(4*second + sealWithin)
			w.expectNothingGivenUp(w.regions[0])
		})
		if result.Err != nil {
			t.Errorf("timing %d: %v", seed, result.Err)
		}
	}
}
