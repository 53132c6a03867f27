package cut

import (
	"cmp"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Regions 1 and 2 have a scope, and the first has had nothing of the second for seconds.
func TestTheFloorWaitsForAScopeThatIsBehind(t *testing.T) {
	const parted, end = stamp.Second, 5 * stamp.Second
	for name, c := range map[string]struct {
		out, overflowing bool
		retired, heardOf uint8
		died, want       stamp.Time
	}{
		"however far":                {want: parted},
		"unless it is out":           {out: true, want: end},
		"or there is no room":        {overflowing: true, want: end},
		"but always after an ending": {out: true, overflowing: true, retired: 1 << 2, want: parted},
		"while others hear it":       {out: true, heardOf: 1 << 1, want: parted},
		"if both are silent":         {out: true, died: parted + maxSilence/2, want: parted},
		"and if little waits for it": {overflowing: true, died: parted + maxSilence/2, want: parted},
	} {
		a, ours := NewAggregator(1), wire.Cut{}
		for now := parted; now <= end; now += 10 * stamp.Millisecond {
			a.Add(&wire.Reach{Overflowing: c.overflowing && now == end}, now)
			if !c.out || now == parted {
				a.HearAbroad(1, &stamp.Vector{0: now, 2: parted})
			}
			a.HearOf(c.heardOf)
			ours.Cut = stamp.Vector{1: now, 2: min(now, cmp.Or(c.died, end))}
			hold := a.Hold(&ours, []topology.RegionSet{1<<1 | 1<<2}, 1<<0|1<<1|1<<2&^c.retired, c.retired)
			ours.Hold.Merge(&hold)
		}
		if ours.Hold[2] != c.want {
			t.Errorf("%s: the floor may go to %d, not %d", name, ours.Hold[2], c.want)
		}
	}
}

// Regions 1 to 3 have a scope. The second is near the third, and may be lost with it.
func TestTheFloorWaitsForEachOfAScopesRegionsThatIsNotOut(t *testing.T) {
	const near, far, end = 10 * stamp.Millisecond, 100 * stamp.Millisecond, 5 * stamp.Second
	for farTill, want := range map[stamp.Time]stamp.Time{end: end - far, end / 2: end - near} {
		a, ours := NewAggregator(1), wire.Cut{}
		for now := stamp.Second; now <= end; now += near {
			a.Add(&wire.Reach{}, now)
			a.HearAbroad(1, &stamp.Vector{3: min(now, farTill) - far})
			a.HearAbroad(2, &stamp.Vector{3: now - near})
			ours.Cut = stamp.Vector{3: now}
			hold := a.Hold(&ours, []topology.RegionSet{0b1110}, 0b1111, 0)
			ours.Hold.Merge(&hold)
		}
		if ours.Hold[3] != want {
			t.Errorf("with the far one heard until %d, the floor may go to %d, not %d", farTill, ours.Hold[3], want)
		}
	}
}

// Regions 2 and 3 die together. The first has got further with the third than the second last said.
func TestTheFloorEndsLevelWithASurvivors(t *testing.T) {
	const step, died = 10 * stamp.Millisecond, 2 * stamp.Second
	for name, set := range map[string]topology.RegionSet{"outside the scope": 0b1100, "inside it": 0b1110} {
		a, ours := NewAggregator(1), wire.Cut{}
		for now := stamp.Second; now <= 2*died; now += step {
			last := min(now, died)
			a.Add(&wire.Reach{}, now)
			a.HearAbroad(1, &stamp.Vector{0: now, 3: last - step})
			a.HearHold(1, &stamp.Vector{3: last - step})
			a.HearAbroad(2, &stamp.Vector{3: last - 5*step})
			ours.Cut = stamp.Vector{1: now, 2: last, 3: last}
			hold := a.Hold(&ours, []topology.RegionSet{set}, 0b1111, 0)
			ours.Hold.Merge(&hold)
		}
		if ours.Hold[3] != died-step {
			t.Errorf("%s: the floor may go to %d, not %d", name, ours.Hold[3], died-step)
		}
	}
}

// Region 1 was on the side of a partition where region 3 went on for a while, and then died.
func TestAnotherOutsiderTakesTheFloorNoFurtherThanTheSurvivor(t *testing.T) {
	const step, parted, died, end = 10 * stamp.Millisecond, stamp.Second, 4 * stamp.Second, 8 * stamp.Second
	for name, c := range map[string]struct{ outsiderFrom, survivorFrom, want stamp.Time }{
		"while both are heard":           {want: parted},
		"if the outsider is heard first": {outsiderFrom: end - maxSilence, survivorFrom: end - maxSilence/2, want: parted},
		"unless the survivor is silent":  {survivorFrom: stamp.Never, want: died},
	} {
		a, ours := NewAggregator(1), wire.Cut{Hold: stamp.Vector{3: parted}}
		for now := died; now <= end; now += step {
			a.Add(&wire.Reach{}, now)
			if now >= c.outsiderFrom {
				a.HearHold(1, &stamp.Vector{3: died})
			}
			if now >= c.survivorFrom {
				a.HearAbroad(2, &stamp.Vector{0: now, 3: parted})
				a.HearHold(2, &stamp.Vector{})
			}
			ours.Cut = stamp.Vector{1: now, 2: now, 3: died}
			hold := a.Hold(&ours, []topology.RegionSet{0b1100}, 0b1111, 0)
			ours.Hold.Merge(&hold)
		}
		if ours.Hold[3] != c.want {
			t.Errorf("%s: the floor may go to %d, not %d", name, ours.Hold[3], c.want)
		}
	}
}
