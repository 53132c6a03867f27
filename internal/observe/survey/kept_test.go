package survey

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestAnAbsentNodeThatKeepsItsReplicasIsNamed(t *testing.T) {
	s, third := healthy(t), topology.MakeID(0, 3)
	held := &s.Reports[topology.MakeID(0, 1)].Replicas[0]
	held.State, held.Awaits.Nodes = replica.Active, []topology.NodeID{third}
	if o := s.Overview(); o.Health() != "healthy" {
		t.Errorf("while the node answers, the text is:\n%s", o.Text(false))
	}
	delete(s.Reports, third)
	text := s.Overview().Text(false)
	if !strings.Contains(text, "does not rebuild the replicas of us-east-3") || strings.Contains(text, "--accept-loss") {
		t.Errorf("the text is:\n%s", text)
	}
}
