package control_test

import (
	"math"
	"testing"
	"time"
)

func TestTheLongestDeadAfterRebuildsNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 12, 4)
		for _, m := range list {
			m.cfg.DeadAfter = math.MaxInt64
		}
		start(list...)
		list[0].permit()
		c.settle(10 * time.Second)
		before := list[0].state().Groups
		for i := 3; i < len(list); i += 4 {
			list[i].kill()
		}
		time.Sleep(3 * deadAfter)
		c.expect("groups", list[0].state().Groups, before)
	})
}
