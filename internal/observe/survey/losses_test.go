package survey

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestLossesAreSummedUpByEvent(t *testing.T) {
	const hour = 3600 * stamp.Second
	s := healthy(t)
	for _, report := range s.Reports {
		for i, held := range report.Replicas {
			switch at := now + stamp.Time(held.Shard)*stamp.Millisecond; held.Shard {
			case 3, 4, 5, 9:
				report.Replicas[i].Losses = []recovery.Loss{{Origin: 1, At: at, From: at - hour, DroppedAt: at}}
			case 20:
				report.Replicas[i].Losses = []recovery.Loss{{Origin: 1, At: at - hour, From: at - 3*hour, Until: at - 2*hour}}
			}
		}
	}
	const want = `
Data loss: shards 3-5, 9 at 2027-01-15T08:00:00Z lost any writes made in us-west after 2027-01-15T07:00:00Z, and dropped all older values in every region

Data loss: shard 20 at 2027-01-15T07:00:00Z lost any writes made in us-west after 2027-01-15T05:00:00Z and before 2027-01-15T06:00:00Z
`
	if o := s.Overview(); !strings.HasSuffix(o.Text(false), want) || o.Health() != "healthy" {
		t.Errorf("the text is:\n%s", o.Text(false))
	}
}

func TestVerdictGivesEachCauseOnce(t *testing.T) {
	s := healthy(t)
	if text := s.Verdict(); text != "" {
		t.Errorf("of a sound token: %s", text)
	}
	for i := 1; i <= 3; i++ {
		s.Reports[topology.MakeID(0, i)].Verdict.Everywhere = "LOST a region was retired"
		s.Reports[topology.MakeID(1, i)].Verdict.Shards = map[keyspace.Shard]recovery.Loss{7: {}}
	}
	if text := s.Verdict(); strings.Count(text, "LOST a region was retired") != 1 || strings.Count(text, "shard 7 cannot find the token's past") != 1 {
		t.Errorf("the text is:\n%s", text)
	}
}
