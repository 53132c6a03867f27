package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// Both commands find it safe, and give their orders at the same moment.
func TestTwoRestartsStopOneReplicaOfAGroupAtATime(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		due := time.Now().Add(5 * time.Second)
		restart := func(name string) func(context.Context) error {
			return func(ctx context.Context) error {
				return list[3].hooked(control.DoRestart, func() { time.Sleep(time.Until(due)) }).Restart(ctx, []string{name}, "", false)
			}
		}
		first, second := c.begin(restart("a01")), c.begin(restart("a02"))
		time.Sleep(time.Until(due) + copyTime/2)
		c.expect("starts before either serves again", list[0].snapshot().starts+list[1].snapshot().starts, 3)
		c.must(first.result())
		c.must(second.result())
		c.expect("starts", list[0].snapshot().starts+list[1].snapshot().starts, 4)
	})
}
