package control_test

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// A stopping node still answers operators, after it has ceased to call other nodes.
func TestAStoppingNodeCallsNoRegionSilent(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 3, 3)
		start(list...)
		list[0].permit()
		c.settle(10 * time.Second)
		stopping := list[0].snapshot().agent
		list[0].kill()
		if out, err := stopping.Do(c.ctx, control.Command{Do: control.DoSurvey, Region: "a"}); err == nil {
			t.Errorf("its survey has %d nodes", len(out.Present))
		}
	})
}
