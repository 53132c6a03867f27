package topology

import "testing"

func TestOnlyAPossibleReplacementStandsIn(t *testing.T) {
	const a, b, lost, copying, spare NodeID = 8, 16, 24, 32, 40
	held := func(n NodeID) Replica { return Replica{Holder: Claim{Node: n}} }
	region := &Region{Groups: []Group{
		{held(a), held(b), {Holder: Claim{Node: lost}, Next: Claim{Node: copying}}},
		{held(a), held(b), held(copying)},
	}}
	for self, want := range map[NodeID]bool{a: false, copying: true, spare: true} {
		if region.StandsIn(self, map[NodeID]bool{lost: true}) != want || region.StandsIn(self, nil) {
			t.Errorf("node %d should stand in only for an absent holder, and then: %t", self, want)
		}
	}
}
