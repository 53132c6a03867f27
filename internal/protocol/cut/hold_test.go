package cut

import (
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
		retired          uint8
		want             stamp.Time
	}{
		"however far":                {want: parted},
		"unless it is out":           {out: true, want: end},
		"or there is no room":        {overflowing: true, want: end},
		"but always after an ending": {out: true, overflowing: true, retired: 1 << 2, want: parted},
	} {
		a := NewAggregator(1)
		for now := parted; now <= end; now += 10 * stamp.Millisecond {
			a.Add(&wire.Reach{Overflowing: c.overflowing}, now)
			if !c.out || now == parted {
				a.HearAbroad(1, &stamp.Vector{0: now, 2: parted})
			}
		}
		if hold := a.Hold(&stamp.Vector{1: end, 2: end}, []topology.RegionSet{1<<1 | 1<<2}, 1<<0|1<<1|1<<2&^c.retired, c.retired); hold[2] != c.want {
			t.Errorf("%s: the floor may go to %d, not %d", name, hold[2], c.want)
		}
	}
}
