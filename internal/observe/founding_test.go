package observe

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

func TestAGroupThatIsBeingFoundedIsNotAlone(t *testing.T) {
	for name, c := range map[string]struct {
		state                     replica.State
		founding, linked, excused bool
	}{
		"it waits for the founder": {replica.Waiting, true, true, true},
		"the founder waits":        {replica.Active, true, true, true},
		"a node is gone":           {replica.Active, true, false, false},
		"it needs the operator":    {replica.AwaitsOperator, true, true, false},
		"the region was founded":   {replica.Waiting, false, true, false},
	} {
		m := oneGroup()
		region := m.Regions[0]
		region.Founding = c.founding
		report := survey.Report{Links: []link.Status{{Peer: region.Nodes[1].ID, Up: true}, {Peer: region.Nodes[2].ID, Up: c.linked}}}
		report.Replicas = []replica.Status{{State: c.state}}
		if noteFounding(&report, m, region.Nodes[0].ID); report.Replicas[0].Copying != c.excused {
			t.Errorf("%s: it counts as copying: %v", name, !c.excused)
		}
	}
}
