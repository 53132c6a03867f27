package topology

import "testing"

func TestOnlyAPossibleReplacementStandsIn(t *testing.T) {
	const a, b, lost, old, newcomer NodeID = 8, 16, 24, 32, 40
	held := func(n NodeID) Replica { return Replica{Holder: Claim{Node: n}} }
	copied := func(n NodeID) Replica { return Replica{Holder: Claim{Node: lost}, Next: Claim{Node: n}} }
	standIns := map[NodeID]*StandIn{a: {}, old: {}, newcomer: {}}
	for step, c := range []struct {
		thirds []Replica
		want   NodeID
	}{
		{[]Replica{held(lost), held(lost), held(lost), held(old)}, newcomer},
		{[]Replica{copied(newcomer), copied(newcomer), copied(old), held(old)}, newcomer},
		{[]Replica{held(newcomer), copied(newcomer), copied(old), held(old)}, newcomer},
		{[]Replica{held(newcomer), held(newcomer), copied(old), held(old)}, 0},
		{[]Replica{held(newcomer), held(newcomer), copied(newcomer), held(old)}, 0},
	} {
		region := new(Region)
		for _, third := range c.thirds {
			region.Groups = append(region.Groups, Group{held(a), held(b), third})
		}
		for self, s := range standIns {
			if s.Look(region, self, nil) || s.Look(region, self, map[NodeID]bool{lost: true}) != (self == c.want) {
				t.Errorf("at step %d, only node %d should stand in, and only for an absent holder; node %d differs", step, c.want, self)
			}
		}
	}
}
