package survey

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestAShardThatAwaitsAnAcceptedLossNamesTheCommand(t *testing.T) {
	s := healthy(t)
	s.Reports[topology.MakeID(0, 1)].Replicas[0].UnacceptedLosses = 1 << 1
	const want = `"waypoint region retire us-west --gone --accept-loss"`
	if o := s.Overview(); strings.Count(o.Text(false), want) != 1 || o.Health() == "healthy" {
		t.Errorf("the text is:\n%s", o.Text(false))
	}
}
