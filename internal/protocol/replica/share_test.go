package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestWhichEndLimitsABacklog(t *testing.T) {
	const busy = coldLinkRate * 4 / 5
	for name, c := range map[string]struct {
		owed         int
		share, grant int64
		receiver     bool
	}{
		"idle nodes":                          {1, 100 * busy, 100 * busy, false},
		"two busy regions":                    {1, busy, busy, true},
		"to a busy region that was cut off":   {1, busy, busy / 5, true},
		"from a busy region that was cut off": {5, busy, busy, false},
	} {
		s, _ := activeReplica()
		s.watermark[s.home] = start
		for r := range stamp.Region(6) {
			s.env.Map.Regions[r] = &topology.Region{}
			if int(r) > c.owed {
				s.origins[r].reach = start
			}
		}
		to := topology.MakeID(1, 1)
		s.env.Repair.Share.Rate, s.env.Repair.Link(to).Rate = c.share, c.grant
		if got := s.streams.receiverIsTheLimit(to); got != c.receiver {
			t.Errorf("%s: the receiver is the limit: %t", name, got)
		}
	}
}
